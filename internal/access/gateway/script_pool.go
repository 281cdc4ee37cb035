package gateway

import (
	"github.com/hollowbrook/hollowbrook/internal/access/combiner"
	"github.com/hollowbrook/hollowbrook/internal/access/script"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

// scriptCacheDivisor is the ratio of the gateway's memory to that of one pool's compiled scripts.
const scriptCacheDivisor = 32

// scriptPool has what the jobs of one role compete for. The read role has its own, so that its scripts neither delay
// nor evict those of writers.
type scriptPool struct {
	*script.Engine
	combiner *combiner.Combiner
	// slots admits the scripts in use. Only those can occupy memory after their eviction.
	slots     *slotQueue
	admission scriptAdmission
}

func (s *Server) newScriptPool(concurrency int) *scriptPool {
	config := script.Config{
		Budget: s.budget, CacheBytes: s.config.MemoryBytes / scriptCacheDivisor, Concurrency: concurrency,
	}
	slots := &slotQueue{clock: s.platform, freeCount: concurrency}
	pool := &scriptPool{
		Engine:    script.NewEngine(config),
		combiner:  combiner.New(s.platform, s.budget),
		slots:     slots,
		admission: scriptAdmission{slots: slots, waiters: slotQueue{clock: s.platform}},
	}
	pool.combiner.GetClusterVersion = func() uint32 { return s.registration.getMergeVersion(s.getClusterVersion()) }
	pool.combiner.GetTimeLead = s.timeLead.Get
	return pool
}

func (s *Server) getScriptPool(role transport.Role) *scriptPool {
	if role < transport.RoleWrite {
		return s.readerScripts
	}
	return s.scripts
}

// findScript returns the script with digest from the cache of either pool, or nil.
func (s *Server) findScript(digest []byte) *script.Script {
	if compiled := s.scripts.Find(digest); compiled != nil {
		return compiled
	}
	return s.readerScripts.Find(digest)
}

// getClusterVersion returns the highest that an engine knows, or 0.
func (s *Server) getClusterVersion() (highest uint32) {
	for _, backend := range s.backends {
		highest = max(highest, backend.Engine.GetClusterVersion())
	}
	return highest
}
