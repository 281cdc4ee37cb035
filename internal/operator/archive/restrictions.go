package archive

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"reflect"
	"strings"

	"github.com/hollowbrook/hollowbrook/internal/operator/backup"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
)

// restrictionsPrefix begins the objects with the cluster's revocations and built-in users. Their names continue with
// the version and the hash. A restore applies the last one, whatever its time, so that no revoked credential returns.
const restrictionsPrefix = "restrictions/"

func formatVersionPrefix(usersVersion uint64) string {
	return fmt.Sprintf("%s%016x", restrictionsPrefix, usersVersion)
}

func formatHashSuffix(contents []byte) string {
	return fmt.Sprintf("-%x.json", sha256.Sum256(contents))
}

// restrictionsRecorder stores each change of the cluster's restrictions.
type restrictionsRecorder struct {
	*archiver
	// recorded is nil until the first write of this process, and has no version.
	recorded *backup.Restrictions
}

func (r *restrictionsRecorder) recordRestrictions(ctx context.Context) error {
	status, err := r.cluster.Admin.GetStatus(ctx)
	if err == nil {
		err = r.checkCluster(status)
	}
	if err != nil || status.UsersVersion == 0 {
		return err
	}
	current := backup.NewRestrictions(status.UserList)
	contents := encodeDocument(current)
	current.UsersVersion = 0 // It also rises with each change of a named user.
	if reflect.DeepEqual(r.recorded, &current) {
		return nil
	}
	name := formatVersionPrefix(status.UsersVersion) + formatHashSuffix(contents)
	if err := r.writeObject(ctx, name, contents); err != nil {
		return err
	}
	r.recorded = &current
	return nil
}

// readRestrictions returns the last restrictions and their object. name is empty if no object follows startAfter.
func (a *Archive) readRestrictions(
	ctx context.Context, startAfter string,
) (restrictions backup.Restrictions, name string, _ error) {
	objects, err := a.listObjects(ctx, restrictionsPrefix, startAfter)
	if err != nil || len(objects) == 0 {
		return restrictions, "", err
	}
	name = objects[len(objects)-1].Name
	restrictions, err = a.readRestrictionsObject(ctx, name)
	return restrictions, name, err
}

func (a *Archive) readRestrictionsObject(ctx context.Context, name string) (restrictions backup.Restrictions, _ error) {
	contents, err := a.readObject(ctx, name, maxDocumentSize)
	if err != nil {
		return restrictions, err
	}
	if !strings.HasSuffix(name, formatHashSuffix(contents)) || json.Unmarshal(contents, &restrictions) != nil {
		return restrictions, fmt.Errorf("%s is damaged: its checksum does not match", a.store.Locate(name))
	}
	return restrictions, nil
}

// findFirstUsersVersion returns the [pb.StandbyProgress.UsersVersion] of a standby that begins at its base. recorded is
// nil for a new one.
func (a *Archive) findFirstUsersVersion(ctx context.Context, recorded *documents.Standby) (uint64, error) {
	if recorded != nil {
		return recorded.UsersVersion, nil
	}
	restrictions, _, err := a.readRestrictions(ctx, "")
	return restrictions.UsersVersion, err
}

// listSupersededRestrictions returns those before the object lastName that the standby may still have.
func (s *standby) listSupersededRestrictions(ctx context.Context, lastName string) ([]backup.Restrictions, error) {
	objects, err := s.listObjects(ctx, restrictionsPrefix, formatVersionPrefix(s.progress.UsersVersion))
	if err != nil {
		return nil, err
	}
	var superseded []backup.Restrictions
	for _, object := range objects {
		if object.Name >= lastName {
			break
		}
		restrictions, err := s.readRestrictionsObject(ctx, object.Name)
		if err != nil {
			return nil, err
		}
		superseded = append(superseded, restrictions)
	}
	return superseded, nil
}

// applyNewRestrictions gives the standby the archive's last restrictions, unless s has done so. The next report of the
// progress records their version.
func (s *standby) applyNewRestrictions(ctx context.Context) error {
	restrictions, name, err := s.readRestrictions(ctx, s.restrictionsName)
	if err != nil || name == "" {
		return err
	}
	superseded, err := s.listSupersededRestrictions(ctx, name)
	if err != nil {
		return err
	}
	if err := s.cluster.ApplyRestrictions(ctx, restrictions, superseded...); err != nil {
		return err
	}
	s.restrictionsName = name
	s.progress.UsersVersion = restrictions.UsersVersion
	return nil
}
