package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/url"
	"os"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// uploadPartSize is the memory of an upload of unknown size, which may have 10,000 such parts.
const uploadPartSize = 32 << 20

// S3Config is how a process reaches an S3-compatible service. The endpoint and the key have no defaults, and no
// instance metadata is read.
type S3Config struct {
	// Endpoint is a URL such as https://s3.example.com:9000.
	Endpoint string
	// Region is that of the bucket. If it is empty, the endpoint is asked.
	Region                                     string
	AccessKeyID, SecretAccessKey, SessionToken string
}

// String omits the credentials.
func (c S3Config) String() string { return fmt.Sprintf("S3 configuration of region %q", c.Region) }

// ReadS3Environment returns the configuration in the environment variables of the AWS tools.
func ReadS3Environment() S3Config {
	return S3Config{
		Endpoint:        cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL")),
		Region:          cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		AccessKeyID:     os.Getenv("AWS_ACCESS_KEY_ID"),
		SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"),
		SessionToken:    os.Getenv("AWS_SESSION_TOKEN"),
	}
}

// newClient quotes no value in an error, because a mistyped one may hold a secret.
func (c S3Config) newClient() (*minio.Client, error) {
	endpoint, err := url.Parse(c.Endpoint)
	switch {
	case c.Endpoint == "":
		return nil, errors.New("an s3:// location needs AWS_ENDPOINT_URL, such as https://s3.eu-west-1.amazonaws.com")
	case err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" ||
		strings.TrimSuffix(c.Endpoint, "/") != endpoint.Scheme+"://"+endpoint.Host:
		return nil, errors.New("AWS_ENDPOINT_URL must have the form https://HOST[:PORT] or http://HOST[:PORT]")
	case c.AccessKeyID == "" || c.SecretAccessKey == "":
		return nil, errors.New("an s3:// location needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	return minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(c.AccessKeyID, c.SecretAccessKey, c.SessionToken),
		Secure: endpoint.Scheme == "https",
		Region: c.Region,
	})
}

// bucket stores the objects under prefix, which is empty or ends with a slash.
type bucket struct {
	client       *minio.Client
	name, prefix string
}

func openBucket(location string, config S3Config) (Store, error) {
	name, prefix, _ := strings.Cut(strings.TrimRight(strings.TrimPrefix(location, "s3://"), "/"), "/")
	if s3utils.CheckValidBucketName(name) != nil || strings.ContainsAny(location, "@?#") ||
		prefix != "" && CheckName(prefix) != nil {
		return nil, errors.New("the location must have the form s3://BUCKET/PREFIX, without credentials or parameters, " +
			"and no element of the prefix may be empty or begin with a dot")
	}
	if prefix != "" {
		prefix += "/"
	}
	client, err := config.newClient()
	if err != nil {
		return nil, err
	}
	return bucket{client, name, prefix}, nil
}

func (b bucket) Locate(name string) string {
	return strings.TrimSuffix("s3://"+b.name+"/"+b.prefix+name, "/")
}

func (b bucket) Sub(name string) Store { return bucket{b.client, b.name, b.prefix + name + "/"} }

func (b bucket) wrapError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		err = fs.ErrNotExist
	case minio.PreconditionFailed, "ConditionalRequestConflict":
		err = fs.ErrExist
	}
	return &fs.PathError{Op: operation, Path: b.Locate(name), Err: err}
}

func (b bucket) Put(ctx context.Context, name string, contents io.Reader, size int64) error {
	if err := CheckName(name); err != nil {
		return err
	}
	var options minio.PutObjectOptions
	if size <= uploadPartSize {
		options.PartSize = uploadPartSize
	}
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, contents, size, options)
	return b.wrapError("write", name, err)
}

func (b bucket) Create(ctx context.Context, name string, contents []byte) error {
	if err := CheckName(name); err != nil {
		return err
	}
	options := minio.PutObjectOptions{DisableMultipart: true}
	options.SetMatchETagExcept("*")
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(contents), int64(len(contents)), options)
	err = b.wrapError("create", name, err)
	if errors.Is(err, fs.ErrExist) {
		return checkSameContents(ctx, b, name, contents)
	}
	return err
}

func (b bucket) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	if err := CheckName(name); err != nil {
		return nil, err
	}
	reader, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	return reader, b.wrapError("open", name, err)
}

func (b bucket) Delete(ctx context.Context, name string) error {
	if err := CheckName(name); err != nil {
		return err
	}
	return b.wrapError("delete", name, b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{}))
}

func (b bucket) List(ctx context.Context, prefix, startAfter string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		options := minio.ListObjectsOptions{Prefix: b.prefix + prefix, Recursive: true}
		if startAfter != "" {
			options.StartAfter = b.prefix + startAfter
		}
		for listed := range b.client.ListObjectsIter(ctx, b.name, options) {
			if listed.Err != nil {
				yield(Object{}, b.wrapError("list", prefix, listed.Err))
				return
			}
			// Consoles store an empty object that ends with a slash for each directory.
			name := strings.TrimPrefix(listed.Key, b.prefix)
			if CheckName(name) == nil && !yield(Object{name, listed.Size}, nil) {
				return
			}
		}
		if ctx.Err() != nil { // The library ends a canceled listing like a complete one.
			yield(Object{}, b.wrapError("list", prefix, ctx.Err()))
		}
	}
}
