package archive

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"reflect"
	"strings"

	"github.com/hollowbrook/hollowbrook/internal/operator/backup"
)

// restrictionsPrefix begins the objects with the cluster's revocations and built-in users. Their names continue with
// the version and the hash. A restore applies the last one, whatever its time, so that no revoked credential returns.
const restrictionsPrefix = "restrictions/"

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
	name := fmt.Sprintf("%s%016x%s", restrictionsPrefix, status.UsersVersion, formatHashSuffix(contents))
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
	contents, err := a.readObject(ctx, name, maxDocumentSize)
	if err != nil {
		return restrictions, "", err
	}
	if !strings.HasSuffix(name, formatHashSuffix(contents)) || json.Unmarshal(contents, &restrictions) != nil {
		return restrictions, "", fmt.Errorf("%s is damaged: its checksum does not match", a.store.Locate(name))
	}
	return restrictions, name, nil
}

// applyNewRestrictions gives the standby the archive's last restrictions, unless s has done so.
func (s *standby) applyNewRestrictions(ctx context.Context) error {
	restrictions, name, err := s.readRestrictions(ctx, s.restrictionsName)
	if err != nil || name == "" {
		return err
	}
	if err := s.cluster.ApplyRestrictions(ctx, restrictions); err != nil {
		return err
	}
	s.restrictionsName = name
	return nil
}
