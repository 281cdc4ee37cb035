package gateway

import (
	"bytes"
	"cmp"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/combiner"
	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/script"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/semantics"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// The memory of scripts in a storage node.
const (
	leaderCacheBytes     = 4 << 20
	leaderAllocatedBytes = 1 << 20
)

var errNeedsGateway = errors.New("a denied command, or one without keys, needs a gateway")

// NewInterpreter returns what runs the scripts of gateways in a storage node.
func NewInterpreter(clock platform.Platform) semantics.Interpreter {
	return combiner.NewInterpreter(clock, NewCallRunner())
}

// NewCallRunner returns a runner of scripts that needs no gateway. It serves one goroutine at a time.
func NewCallRunner() combiner.CallRunner {
	memory := budget.New(2*(leaderCacheBytes+leaderAllocatedBytes), func() int { return 0 })
	r := &callRunner{engine: script.NewEngine(script.Config{Budget: memory, CacheBytes: leaderCacheBytes, Concurrency: 1})}
	r.host.scope = scope{run: &r.host.jobRun}
	r.host.job = &job{kind: scriptJob, login: &users.Login{Grant: users.Grant{Role: transport.RoleWrite}}}
	r.host.output.isContiguous = true
	return r.runCall
}

type callRunner struct {
	engine *script.Engine
	// compiled is nil, or the script of the last call.
	compiled *script.Script
	call     script.Call
	host     leaderHost
	output   output
}

// leaderHost runs the commands that need only a view.
type leaderHost struct{ jobRun }

// RunCommand implements [script.Host].
func (h *leaderHost) RunCommand(arguments [][]byte) (reply []byte, err error) {
	entry := findCommand(arguments[0])
	if entry != nil && entry.lastKey == 0 && entry.flags&readsClock == 0 {
		return nil, errNeedsGateway
	}
	return h.runEntry(entry, arguments)
}

func (r *callRunner) runCall(call *combiner.Call, view *combiner.View, isInterrupted func() bool) ([]byte, error) {
	if r.compiled == nil || !bytes.Equal(r.compiled.Source, call.Source) {
		var err error
		r.compiled, err = r.engine.Load(call.Source)
		if err != nil {
			return nil, err
		}
	}
	for _, o := range [...]*output{&r.output, &r.host.output} {
		o.keyCounter = keyCounter{}
		o.Buffer = o.Buffer[:0]
		if cap(o.Buffer) > largeValueSize {
			o.Buffer = nil
		}
	}
	r.output.IsRESP3 = call.IsRESP3
	r.host.view = view
	r.host.job.login.Prefixes = call.Prefixes
	r.host.isReadOnly = call.IsReadOnly
	r.call = script.Call{
		Script:            r.compiled,
		Keys:              call.Keys,
		Arguments:         call.Arguments,
		Host:              &r.host,
		Seed:              call.Seed,
		IsInterrupted:     isInterrupted,
		MaxAllocatedBytes: leaderAllocatedBytes,
	}
	err := r.engine.Run(&r.call, &r.output.Writer)
	return r.output.Buffer, cmp.Or(view.Err(), err)
}

// evalCommand is an EVAL that is a job by itself.
type evalCommand struct {
	// sourceOrDigest is nil for any other job.
	sourceOrDigest []byte
	values         [][]byte
	hasSource      bool
	isReadOnly     bool
}

// getScriptSeed returns the seed of the job's script with number, which counts from 1.
func (j *job) getScriptSeed(number uint64) uint64 { return rand.NewPCG(j.seed, number).Uint64() }

// DescribeCall implements [combiner.ScriptJob].
func (j *job) DescribeCall(call *combiner.Call) bool {
	server := j.batch.connection.server
	// SetReply cannot refuse a reply for its memory, as storeReply does.
	hasMemory := j.batch.valueBytes.Load() <= targetValueBytes && !server.budget.IsShort()
	if j.eval.sourceOrDigest == nil || !hasMemory {
		return false
	}
	digest := j.eval.sourceOrDigest
	if j.eval.hasSource {
		digest = script.ComputeDigest(digest)
	}
	compiled := server.findScript(digest)
	if compiled == nil {
		return false
	}
	*call = combiner.Call{
		Source:     compiled.Source,
		Digest:     compiled.Digest,
		Keys:       j.keys,
		Arguments:  j.eval.values,
		Prefixes:   j.login.Prefixes,
		Seed:       j.getScriptSeed(1),
		IsReadOnly: j.eval.isReadOnly || compiled.IsReadOnly,
		IsRESP3:    j.isRESP3,
	}
	return true
}

// SetReply implements [combiner.ScriptJob].
func (j *job) SetReply(encoded []byte) {
	reply := &j.batch.operations[j.index].result.Value
	if growth := len(encoded) - cap(*reply); growth > 0 {
		j.batch.connection.server.budget.Add(growth)
		j.batch.addValueBytes(growth)
		*reply = make([]byte, 0, len(encoded))
	}
	*reply = append((*reply)[:0], encoded...)
}

// getLeaders returns the store of delegated rounds, or nil. The read role gets no time of a leader.
func (s clusterStore) getLeaders(role transport.Role) combiner.LeaderStore {
	if role < transport.RoleWrite || !version.LeaderRuns.IsEnabled(s.connection.engine.GetClusterVersion()) {
		return nil
	}
	s.caller = s.caller.GetContinuation()
	return s
}

// RunOperations implements [combiner.LeaderStore].
func (s clusterStore) RunOperations(operations []wire.Operation, deadline time.Duration) ([]wire.Result, error) {
	results := make([]wire.Result, len(operations))
	errs := make([]error, len(operations))
	var pending sync.WaitGroup
	storeResult := func(index uint64, result *wire.Result, err error) {
		errs[index] = err
		if err == nil {
			results[index] = *result
			results[index].Value = bytes.Clone(result.Value)
		}
		pending.Done()
	}
	for index := range operations {
		pending.Add(1)
		if refusal := s.submitOperation(&operations[index], deadline, storeResult, uint64(index)); refusal != nil {
			storeResult(uint64(index), nil, refusal)
			break
		}
	}
	pending.Wait()
	return results, cmp.Or(errs...)
}

// TransactThrough implements [combiner.LeaderStore].
func (s clusterStore) TransactThrough(
	operations []wire.Operation, wrap func(combiner.Sender) combiner.Sender, deadline time.Duration,
) (combiner.Outcome, error) {
	transaction := coordinator.Transaction{
		Operations: operations, CommitSender: wrap(s.caller), Reservation: s.reservation,
	}
	outcome, err := s.runTransaction(&transaction, deadline)
	return outcome.Outcome, err
}
