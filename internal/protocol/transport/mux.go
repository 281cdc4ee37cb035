package transport

import (
	"fmt"
	"sync/atomic"
)

// Mux is a [Handler] that dispatches by frame kind and enforces each kind's minimum role.
// The zero value is ready for use.
type Mux struct {
	entries [kindCount]atomic.Pointer[muxEntry]
}

type muxEntry struct {
	minimumRole Role
	handler     Handler
}

// Register sets or replaces the handler of kind, also while connections are open. The handler's
// HandleClose is called for every connection, including those that sent no frame of kind.
func (m *Mux) Register(kind Kind, minimumRole Role, handler Handler) {
	m.entries[kind].Store(&muxEntry{minimumRole, handler})
}

// HandleFrame implements [Handler].
func (m *Mux) HandleFrame(conn Conn, kind Kind, payload []byte) error {
	var entry *muxEntry
	if int(kind) < len(m.entries) {
		entry = m.entries[kind].Load()
	}
	if entry == nil {
		return fmt.Errorf("this process does not serve frame kind %d", kind)
	}
	if conn.PeerRole() < entry.minimumRole {
		return fmt.Errorf("frame kind %d requires role %s, but the peer has role %s", kind, entry.minimumRole,
			conn.PeerRole())
	}
	return entry.handler.HandleFrame(conn, kind, payload)
}

// HandleClose implements [Handler].
func (m *Mux) HandleClose(conn Conn, cause error) {
	for index := range m.entries {
		if entry := m.entries[index].Load(); entry != nil {
			entry.handler.HandleClose(conn, cause)
		}
	}
}
