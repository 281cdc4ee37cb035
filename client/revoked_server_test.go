package client_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users/usertable"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

// passwordRecorder refuses each credential, and records whether one had a password.
type passwordRecorder struct{ hasPassword atomic.Bool }

func (r *passwordRecorder) Authenticate(credential transport.Credential, _ func()) (transport.Login, error) {
	if len(credential.Password) > 0 {
		r.hasPassword.Store(true)
	}
	return nil, transport.ErrCredentialRefused
}

// The client has used a gateway that knows the revocation. A listener with the revoked certificate replaces that one.
func TestClientSendsNoPasswordToARevokedServer(t *testing.T) {
	const password = "a password of enough bytes"
	cluster := clustertest.Start(t, localcluster.Options{Executable: executable, Secure: true})
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(cluster.GetSecretPath(""))))
	require.NoError(t, security.Create(directory, nil))
	revoked, err := security.Load(filepath.Join(directory, security.GatewayFile))
	require.NoError(t, err)
	require.NoError(t, revoked.WriteUserFiles(directory, "shop", password))
	hash := usertable.HashPassword(make([]byte, usertable.SaltSize), []byte(password))
	operator := clustertest.NewAdmin(t, cluster)
	for _, change := range []*pb.UserChange{
		{Action: pb.UserChange_REVOKE_CERTIFICATE, Serial: revoked.GetSerial()},
		{Action: pb.UserChange_ADD, Name: "shop", Role: pb.User_WRITE, Password: hash},
	} {
		require.NoError(t, operator.ChangeUser(t.Context(), change))
	}
	_, err = operator.WaitForUsers(t.Context())
	require.NoError(t, err)

	gateway, err := cluster.FindProcess("gateway")
	require.NoError(t, err)
	store := newClient(t, client.Config{
		Gateway: gateway.RelayAddress, CredentialsFile: filepath.Join(directory, "shop.pem"), Timeout: 30 * time.Second,
	})
	require.Eventually(t, func() bool {
		_, err := store.Put(t.Context(), "seat", nil)
		return err == nil
	}, time.Minute, 10*time.Millisecond)

	require.NoError(t, cluster.Kill("gateway"))
	recorder := &passwordRecorder{}
	network := revoked.NewNetwork(transport.RoleWrite)
	network.SetAuthenticator(recorder)
	listener, err := network.Listen(gateway.RelayAddress, &transport.Mux{})
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	for deadline := time.Now().Add(time.Minute); !recorder.hasPassword.Load() && time.Now().Before(deadline); {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		_, err := store.Get(ctx, "seat")
		cancel()
		require.Error(t, err)
	}
	var violation error
	if recorder.hasPassword.Load() {
		violation = errors.New("the revoked server has received the password")
	}
	knownbug.ExpectFailure(t, "clients-trust-revoked-server", "received the password", violation)
}
