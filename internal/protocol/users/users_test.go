package users

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users/usertable"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

var password = []byte("a password of the test")

func hashPassword(password []byte) *pb.PasswordHash {
	return usertable.HashPassword(make([]byte, usertable.SaltSize), password)
}

func applyChange(t testing.TB, d *Directory, change *pb.UserChange) {
	table, err := usertable.ApplyChange(d.GetTable(), change, 0)
	require.NoError(t, err)
	require.True(t, d.ApplyDirective(&pb.UserDirective{Version: table.Version, Table: table}))
}

// addUser adds the writer "shop" with the other fields of change, and returns its login.
func addUser(t testing.TB, d *Directory, change *pb.UserChange) *Login {
	change.Action = pb.UserChange_ADD
	change.Name = "shop"
	change.Role = pb.User_WRITE
	change.Password = hashPassword(password)
	change.SetsPrefixes = true
	applyChange(t, d, change)
	login, err := d.LogIn("shop", password, nil, nil, func() {})
	require.NoError(t, err)
	return login
}

func TestAuthorizedVersionRisesOnlyAfterTheReleaseOfInvalidLogins(t *testing.T) {
	d := NewDirectory()
	require.Nil(t, d.GetSnapshot(0).Versions)
	d.RequireConfirmation()
	require.Equal(t, &wire.UsersVersions{}, d.GetSnapshot(0).Versions)
	removed := addUser(t, d, &pb.UserChange{})
	unchanged, err := d.Authenticate(transport.Credential{Role: transport.RoleWrite}, func() {})
	require.NoError(t, err)
	require.Equal(t, &wire.UsersVersions{Authorized: 1, Known: 1}, d.GetSnapshot(0).Versions)

	applyChange(t, d, &pb.UserChange{Action: pb.UserChange_REMOVE, Name: "shop"})
	d.MarkConfirmed(0, 0)
	require.Equal(t, &wire.UsersVersions{Authorized: 1, Known: 2}, d.GetSnapshot(0).Versions)
	removed.Release()
	require.Equal(t, &wire.UsersVersions{Authorized: 2, Known: 2}, d.GetSnapshot(0).Versions)
	d.MarkConfirmed(0, 0)
	require.Nil(t, d.GetSnapshot(0).Versions)
	require.False(t, removed.IsValidIn(d.GetTable()))
	require.True(t, unchanged.(*Login).IsValidIn(d.GetTable()))
}

func TestConfirmationExpiresUnlessItIsRenewed(t *testing.T) {
	d := NewDirectory()
	d.RequireConfirmation()
	addUser(t, d, &pb.UserChange{})
	d.MarkConfirmed(time.Second, 2*time.Second)
	expiry := time.Second + ConfirmationDuration
	require.False(t, d.NeedsConfirmation(expiry-1))
	require.True(t, d.NeedsConfirmation(expiry))

	applyChange(t, d, &pb.UserChange{Action: pb.UserChange_REMOVE, Name: "shop"})
	d.MarkConfirmed(expiry-1, expiry-1)
	require.False(t, d.NeedsConfirmation(expiry), "an invalid login delays no other while the gateway is confirmed")
	require.Equal(t, &wire.UsersVersions{Authorized: 1, Known: 2}, d.GetSnapshot(2*expiry).Versions)
}

// rolePasswords has the name of each role as its password.
type rolePasswords struct{}

func (rolePasswords) Authenticate(password []byte) (transport.Role, bool) {
	role, exists := map[string]transport.Role{"read": transport.RoleRead, "admin": transport.RoleAdmin}[string(password)]
	return role, exists
}

func TestOnlyTheBuiltInAdminHasAGrantWithoutACurrentTable(t *testing.T) {
	d := NewDirectory()
	hasGrant := func(password string) bool {
		_, err := d.FindGrant("default", []byte(password), rolePasswords{})
		return err == nil
	}
	require.True(t, hasGrant("admin"))
	require.False(t, hasGrant("read"))
	d.ApplyDirective(nil)
	require.True(t, hasGrant("read"))
	d.SetSuspended(true)
	require.True(t, hasGrant("admin"))
	require.False(t, hasGrant("read"))
}

func TestCallsHaveABudgetThatEachReportRenews(t *testing.T) {
	d := NewDirectory()
	login := addUser(t, d, &pb.UserChange{Rate: new(uint32(1))})
	login.Charge(1000, 0)
	for range minCallCount {
		require.True(t, login.AdmitCall())
	}
	require.False(t, login.AdmitCall())
	d.NewReport(time.Second, "")
	require.True(t, login.AdmitCall())
}

func TestOnlyAServerGetsTheNewerTable(t *testing.T) {
	d := NewDirectory()
	user := addUser(t, d, &pb.UserChange{})
	isCurrent, table := user.CheckUsersVersions(&wire.UsersVersions{})
	require.True(t, isCurrent)
	require.Nil(t, table)

	server, err := d.Authenticate(transport.Credential{Role: transport.RoleWrite, IsServer: true}, func() {})
	require.NoError(t, err)
	for versions, expected := range map[*wire.UsersVersions]struct{ isCurrent, hasTable bool }{
		nil:                       {isCurrent: true},
		{}:                        {hasTable: true},
		{Known: 1}:                {},
		{Authorized: 1, Known: 1}: {isCurrent: true},
	} {
		isCurrent, table := server.(*Login).CheckUsersVersions(versions)
		require.Equal(t, expected.isCurrent, isCurrent, versions)
		require.Equal(t, expected.hasTable, table != nil, versions)
	}
}

func TestPrefixesAgreeWithASearchOfAll(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawKey := func(minSize int) (key []byte) {
		for range minSize + random.IntN(3) {
			key = append(key, "\x00ab\xff"[random.IntN(4)])
		}
		return key
	}
	for range 300 {
		requested := [][]byte{drawKey(1), drawKey(1), drawKey(1)}
		prefixes := addUser(t, NewDirectory(), &pb.UserChange{Prefixes: requested}).Prefixes
		for range 100 {
			key := drawKey(0)
			expected := slices.ContainsFunc(requested, func(prefix []byte) bool { return bytes.HasPrefix(key, prefix) })
			require.Equal(t, expected, prefixes.Contains(key), "%q in %q", key, requested)
			span := keyspace.Span{Start: drawKey(0), End: drawKey(0)}
			require.False(t, prefixes.Covers(span) && span.Contains(key) && !expected, "%s covers %q", span, key)
			if overlap, found := prefixes.FindFirstOverlap(span); span.Contains(key) && expected {
				require.True(t, found && prefixes.Covers(overlap) && bytes.Compare(overlap.Start, key) <= 0)
			}
		}
	}
}

func TestGrantCoversEveryKeyOfAnOperation(t *testing.T) {
	own := []byte("seat:1")
	other := []byte("order:1")
	grant := Grant{Role: transport.RoleWrite, Prefixes: Prefixes{[]byte("seat:")}}
	encodeStep := func(key []byte) []byte { return (&wire.Operation{Opcode: wire.OpGet, Key: key}).Append(nil) }
	newTransactional := func(opcode wire.Opcode, body wire.Transaction) wire.Operation {
		return wire.Operation{Opcode: opcode, Key: own, Value: body.Append(nil)}
	}
	for name, newOperation := range map[string]func(key []byte) wire.Operation{
		"put":   func(key []byte) wire.Operation { return wire.Operation{Opcode: wire.OpPut, Key: key} },
		"watch": wire.NewWatch,
		"scan start": func(key []byte) wire.Operation {
			return wire.Operation{Opcode: wire.OpScan, Key: key, Value: []byte("seat;")}
		},
		"step": func(key []byte) wire.Operation {
			return newTransactional(wire.OpMultiGet, wire.Transaction{Steps: append(encodeStep(own), encodeStep(key)...)})
		},
		"participant": func(key []byte) wire.Operation {
			return newTransactional(wire.OpCommit, wire.Transaction{Participants: wire.AppendBytes(nil, key)})
		},
		"anchor": func(key []byte) wire.Operation {
			return newTransactional(wire.OpPrepare, wire.Transaction{Anchor: key, Steps: encodeStep(own)})
		},
		"loan": func(key []byte) wire.Operation {
			loan := wire.Loan{Record: wire.Record{Key: key, Revision: 1}}
			return newTransactional(wire.OpCommit, wire.Transaction{Loans: loan.Append(nil)})
		},
		"record": func(key []byte) wire.Operation { return wire.NewRecordLookup(key, []byte("id"), 1) },
	} {
		require.True(t, grant.Permits(new(newOperation(own))), name)
		require.False(t, grant.Permits(new(newOperation(other))), name)
		require.False(t, grant.Permits(new(newOperation(nil))), name)
	}
	for name, operation := range map[string]wire.Operation{
		"unbounded scan": {Opcode: wire.OpScan, Key: own},
		"long scan":      {Opcode: wire.OpScan, Key: own, Value: []byte("seat;0")},
		"long deletion":  {Opcode: wire.OpDeleteSpan, Key: own, Value: []byte("seat;0")},
		"fencing token":  {Opcode: wire.OpPut, Key: own, Options: wire.Options{Fence: wire.FencingToken{Job: 1}}},
		"run":            {Opcode: wire.OpRun, Key: own},
		"unknown opcode": {Opcode: 100, Key: own},
	} {
		require.False(t, grant.Permits(&operation), name)
	}
}

func TestRateHoldsForAnyRequestSize(t *testing.T) {
	const rate = 1000
	const seconds = 100
	for _, count := range []int{1, 70, 5000} {
		login := addUser(t, NewDirectory(), &pb.UserChange{Rate: new(uint32(rate))})
		admittedCount := 0
		for now := time.Hour; now < time.Hour+seconds*time.Second; now += 500 * time.Microsecond {
			if _, isAdmitted := login.Reserve(count, now, 0); isAdmitted {
				admittedCount += count
			}
		}
		require.InDelta(t, rate*(seconds+1), admittedCount, float64(count), "requests of %d", count)
	}
}

func TestChangesCloseOnlyTheAffectedConnections(t *testing.T) {
	const update = pb.UserChange_UPDATE
	credentials := map[string]transport.Credential{
		"shop":    {User: "shop", Password: password},
		"writer":  {Role: transport.RoleWrite, Serial: "a1"},
		"gateway": {Role: transport.RoleWrite, Serial: "b2", IsServer: true},
	}
	for _, test := range []struct {
		change    *pb.UserChange
		closed    string
		isRefused bool
	}{
		{&pb.UserChange{Action: update, Name: "shop", Rate: new(uint32(5))}, "", false},
		{&pb.UserChange{Action: update, Name: "shop", Role: pb.User_READ}, "shop", false},
		{&pb.UserChange{Action: update, Name: "shop", SetsPrefixes: true, Prefixes: [][]byte{{1}}}, "shop", false},
		{&pb.UserChange{Action: update, Name: "shop", Password: hashPassword([]byte("other"))}, "shop", true},
		{&pb.UserChange{Action: pb.UserChange_REMOVE, Name: "shop"}, "shop", true},
		{&pb.UserChange{Action: pb.UserChange_REMOVE, Name: "write"}, "writer", true},
		{&pb.UserChange{Action: pb.UserChange_REVOKE_CERTIFICATE, Serial: "a1"}, "writer", true},
		{&pb.UserChange{Action: pb.UserChange_REVOKE_CERTIFICATE, Serial: "b2"}, "gateway", true},
	} {
		d := NewDirectory()
		addUser(t, d, &pb.UserChange{})
		closed := ""
		for name, credential := range credentials {
			_, err := d.Authenticate(credential, func() { closed += name })
			require.NoError(t, err)
		}
		applyChange(t, d, test.change)
		require.Equal(t, test.closed, closed, "%v", test.change)
		for name, credential := range credentials {
			_, err := d.Authenticate(credential, func() {})
			require.Equal(t, test.isRefused && name == closed, err != nil, "%s after %v", name, test.change)
		}
	}
}

func TestBuiltInUsersHaveNoPasswordInTheTable(t *testing.T) {
	d := NewDirectory()
	_, err := d.LogIn("shop", password, nil, nil, nil)
	require.ErrorIs(t, err, ErrNotLoaded)
	for _, name := range []string{"admin", "default"} {
		_, err = d.LogIn(name, nil, nil, nil, nil)
		require.ErrorIs(t, err, transport.ErrCredentialRefused)
	}
}

func TestLoginBeforeTheFirstTableNeedsConfirmation(t *testing.T) {
	for _, test := range []struct {
		change   *pb.UserChange
		expected error
	}{
		{&pb.UserChange{Action: pb.UserChange_REMOVE, Name: "read"}, nil},
		{&pb.UserChange{Action: pb.UserChange_REMOVE, Name: "write"}, transport.ErrCredentialRefused},
		{&pb.UserChange{Action: pb.UserChange_UPDATE, Name: "write", Role: pb.User_READ}, transport.ErrCredentialRefused},
		{&pb.UserChange{Action: pb.UserChange_REVOKE_CERTIFICATE, Serial: "a1"}, transport.ErrCredentialRefused},
	} {
		d := NewDirectory()
		login, err := d.Authenticate(transport.Credential{Role: transport.RoleWrite, Serial: "a1"}, func() {})
		require.NoError(t, err)
		require.ErrorIs(t, login.(*Login).Confirm(), ErrNotLoaded)
		applyChange(t, d, test.change)
		require.ErrorIs(t, login.(*Login).Confirm(), test.expected, "%v", test.change)
	}
}

func TestConnectionLimitAndLoadReport(t *testing.T) {
	d := NewDirectory()
	first := addUser(t, d, &pb.UserChange{MaxConnections: new(uint32(1))})
	_, err := d.LogIn("shop", password, nil, nil, nil)
	require.ErrorIs(t, err, transport.ErrTooManyConnections)
	second, err := d.LogIn("shop", password, nil, first, nil)
	require.NoError(t, err, "a connection may authenticate again")
	first.CountAdmitted(6)
	first.Release()
	first.Release()
	second.CountAdmitted(4)
	load := d.NewReport(2*time.Second, "").Loads[0]
	require.Equal(t, 5.0, load.AdmittedRate)
	require.EqualValues(t, 1, load.ConnectionCount)
}

func BenchmarkAuthorizeAndAdmit(b *testing.B) {
	prefixes := [][]byte{[]byte("cart:"), []byte("order:"), []byte("seat:")}
	for name, change := range map[string]*pb.UserChange{
		"unlimited":         {},
		"prefixes":          {Prefixes: prefixes},
		"prefixes and rate": {Prefixes: prefixes, Rate: new(uint32(1 << 31))},
	} {
		b.Run(name, func(b *testing.B) {
			login := addUser(b, NewDirectory(), change)
			operation := wire.Operation{Opcode: wire.OpGet, Key: []byte("seat:1234567890")}
			for now := time.Duration(0); b.Loop(); now++ {
				if _, isAdmitted := login.Admit(&operation, now); !login.Authorize(&operation) || !isAdmitted {
					b.Fatal("the operation is refused")
				}
			}
		})
	}
}
