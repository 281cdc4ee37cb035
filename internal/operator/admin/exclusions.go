package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// RemoveNode deletes the record of a spare. The catalog refuses its name until [Client.AddNode].
func (c *Client) RemoveNode(ctx context.Context, name string) error {
	_, err := callCatalog(ctx, c, api.RemoveNode, &pb.RemoveNodeRequest{RequestId: c.newRequestID(), Name: name})
	return err
}

// AddNode lets a removed node register again.
func (c *Client) AddNode(ctx context.Context, name string) error {
	request := &pb.RemoveNodeRequest{RequestId: c.newRequestID(), Name: name, Cancel: true}
	_, err := callCatalog(ctx, c, api.RemoveNode, request)
	return err
}

// DrainHost makes the catalog replace every replica on host, and place none there until
// [Client.CancelHostDrain]. It waits until the host has no replica.
func (c *Client) DrainHost(ctx context.Context, host string) error {
	request := &pb.DrainHostRequest{RequestId: c.newRequestID(), Host: host}
	if _, err := callCatalog(ctx, c, api.DrainHost, request); err != nil {
		return err
	}
	return c.waitUntil(ctx, func() (string, error) {
		status, err := c.GetStatus(ctx)
		if err == nil && !slices.Contains(status.DrainedHosts, host) {
			err = fmt.Errorf("the drain of host %q was cancelled", host)
		}
		return describeHostDrain(status, host), err
	})
}

// describeHostDrain names the replicas that remain on host, or returns "".
func describeHostDrain(status documents.Status, host string) string {
	var remaining []string
	for _, group := range status.ListAllGroups() {
		for _, replica := range group.Replicas {
			switch {
			case replica.Host != host:
			case replica.ReplacementError != "":
				remaining = append(remaining, fmt.Sprintf("%s (%s)", replica.Name, replica.ReplacementError))
			default:
				remaining = append(remaining, replica.Name)
			}
		}
	}
	if len(remaining) == 0 {
		return ""
	}
	return fmt.Sprintf("host %q still has replicas on %s", host, strings.Join(remaining, ", "))
}

// CancelHostDrain lets the spares on host join groups again.
func (c *Client) CancelHostDrain(ctx context.Context, host string) error {
	request := &pb.DrainHostRequest{RequestId: c.newRequestID(), Host: host, Cancel: true}
	_, err := callCatalog(ctx, c, api.DrainHost, request)
	return err
}
