package security

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func getPresented(credentials *Credentials) []*x509.Certificate {
	return []*x509.Certificate{credentials.bundle.getContents().certificate.Leaf}
}

func TestChainIsVerifiedOnceWhileItIsValid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := createDirectory(t)
		server := loadFile(t, directory, "node.pem").bundle.getContents()
		presented := getPresented(loadFile(t, directory, "write.pem"))
		require.NoError(t, server.verifyPeer(presented))
		for range 2 {
			require.Error(t, server.verifyPeer(getPresented(loadNamesakeNode(t, directory))))
		}
		require.Len(t, server.verified.chains, 1)
		for digest := range server.verified.chains {
			require.False(t, server.verified.isValid(digest, presented[0].NotBefore.Add(-time.Second)))
		}

		trusted := server.authorities
		server.authorities.pool = x509.NewCertPool()
		require.NoError(t, server.verifyPeer(presented), "no signature is checked again")
		server.authorities = trusted
		time.Sleep(time.Until(presented[0].NotAfter) + time.Second)
		require.ErrorContains(t, server.verifyPeer(presented), "expired")
	})
}

func TestReloadForgetsTheVerifiedChains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := createDirectory(t)
		server := loadFile(t, directory, "node.pem")
		presented := getPresented(loadFile(t, directory, "write.pem"))
		require.NoError(t, server.bundle.getContents().verifyPeer(presented))
		otherBundle := readFile(t, createDirectory(t), "node.pem")
		require.NoError(t, os.WriteFile(filepath.Join(directory, "node.pem"), otherBundle, 0o600))
		time.Sleep(reloadInterval)
		require.Error(t, server.bundle.getContents().verifyPeer(presented))
	})
}
