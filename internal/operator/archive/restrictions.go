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
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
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

// beginRestrictions sets the progress of the users for a standby that begins at its base, in a cluster with status.
func (a *Archive) beginRestrictions(ctx context.Context, status documents.Status, progress *pb.StandbyProgress) error {
	if recorded := status.Standby; recorded != nil {
		progress.UsersVersion = recorded.UsersVersion
		return nil
	}
	restrictions, _, err := a.readRestrictions(ctx, "")
	if err != nil {
		return err
	}
	own := backup.FindOwnRestrictions(status.UserList, backup.Restrictions{}, nil)
	own.UsersVersion = restrictions.UsersVersion
	progress.UsersVersion = restrictions.UsersVersion
	progress.OwnRestrictions, err = json.Marshal(own)
	return err
}

// listImposedRestrictions returns those that the standby may have, up to the version lastVersion of the users.
func (s *standby) listImposedRestrictions(ctx context.Context, lastVersion uint64) ([]backup.Restrictions, error) {
	objects, err := s.listObjects(ctx, restrictionsPrefix, formatVersionPrefix(s.progress.UsersVersion))
	if err != nil {
		return nil, err
	}
	var imposed []backup.Restrictions
	for _, object := range objects {
		if object.Name >= formatVersionPrefix(lastVersion+1) {
			break
		}
		restrictions, err := s.readRestrictionsObject(ctx, object.Name)
		if err != nil {
			return nil, err
		}
		imposed = append(imposed, restrictions)
	}
	return imposed, nil
}

// recordOwnRestrictions precedes the application of the version usersVersion, which may hide them.
func (s *standby) recordOwnRestrictions(ctx context.Context, usersVersion uint64) (own backup.Restrictions, _ error) {
	var previous backup.Restrictions
	if err := json.Unmarshal(s.progress.OwnRestrictions, &previous); err != nil {
		return own, fmt.Errorf("decode the standby's own restrictions: %w", err)
	}
	imposed, err := s.listImposedRestrictions(ctx, previous.UsersVersion)
	if err != nil {
		return own, err
	}
	status, err := s.cluster.Admin.GetStatus(ctx)
	if err != nil {
		return own, err
	}
	own = backup.FindOwnRestrictions(status.UserList, previous, imposed)
	own.UsersVersion = usersVersion
	s.progress.OwnRestrictions, err = json.Marshal(own)
	if err != nil {
		return own, err
	}
	return own, s.reportProgress(ctx)
}

// applyFirstRestrictions precedes the writes of a base, whose restrictions may be newer than the archive's last. It
// follows a report of the progress, so that no later run takes a limit of the primary for the standby's own.
func (s *standby) applyFirstRestrictions(ctx context.Context, restrictions backup.Restrictions) error {
	if err := s.applyNewRestrictions(ctx); err != nil {
		return err
	}
	if s.restrictionsName != "" && restrictions.UsersVersion <= s.progress.UsersVersion {
		return nil
	}
	return s.cluster.ApplyRestrictions(ctx, restrictions, nil)
}

// applyNewRestrictions gives the standby the archive's last restrictions, unless s has done so. The next report of the
// progress records their version.
func (s *standby) applyNewRestrictions(ctx context.Context) error {
	restrictions, name, err := s.readRestrictions(ctx, s.restrictionsName)
	if err != nil || name == "" {
		return err
	}
	own, err := s.recordOwnRestrictions(ctx, restrictions.UsersVersion)
	if err != nil {
		return err
	}
	if err := s.cluster.ApplyRestrictions(ctx, restrictions, &own); err != nil {
		return err
	}
	s.restrictionsName = name
	s.progress.UsersVersion = restrictions.UsersVersion
	return nil
}
