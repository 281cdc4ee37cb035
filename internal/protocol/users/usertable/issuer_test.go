package usertable

import (
	"crypto/x509"
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func TestRevocationOfACertificateSparesAnotherAuthority(t *testing.T) {
	formatSerial := func(issuer string, number int64) string {
		return transport.FormatSerial(&x509.Certificate{SerialNumber: big.NewInt(number), RawIssuer: []byte(issuer)})
	}
	revoke := func(serial string) *pb.UserTable {
		table, err := ApplyChange(nil, &pb.UserChange{Action: pb.UserChange_REVOKE_CERTIFICATE, Serial: serial}, 1)
		require.NoError(t, err)
		return table
	}
	leaked := formatSerial("first", 0x1001)
	other := formatSerial("second", 0x1001)
	require.True(t, IsRevoked(revoke(leaked), leaked))
	require.False(t, IsRevoked(revoke(leaked), other))
	require.True(t, IsRevoked(revoke("1001"), leaked))
	require.True(t, IsRevoked(revoke("1001"), other))
	require.Equal(t, "4000000000000000", formatSerial("first", 1<<62))
}
