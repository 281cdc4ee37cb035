package coordinator

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

const (
	testTimeout = 5 * time.Second
	// commitTime is the Time of every result.
	commitTime = 1000
)

// script is a submitter that leaves each operation to the test, and the outcome of one transaction on it.
type script struct {
	dispatch.Submitter
	t           *testing.T
	world       *simworld.World
	process     *simworld.Process
	coordinator *Coordinator
	clusterTime int64
	// refusal, unless nil, is the error of every submission.
	refusal  error
	requests []*request
	// maxRequestCount, unless 0, is the number of requests from which submissions are refused as overloaded.
	maxRequestCount int

	callbackCount int
	outcome       Outcome
	err           error
}

// request is a submitted operation.
type request struct {
	wire.Operation
	body     wire.Transaction
	callback dispatch.Callback
	token    uint64
}

func newScript(t *testing.T) *script {
	s := &script{t: t, world: simworld.NewWorld(1), clusterTime: 500}
	s.process = s.world.NewProcess("client", transport.RoleWrite)
	s.coordinator = New(Config{Platform: s.process, Submitter: s})
	t.Cleanup(func() {
		require.Empty(t, s.requests, "operations that the test did not expect")
		require.Zero(t, s.coordinator.GetPendingBytes())
		require.Zero(t, s.coordinator.lockHolderCount+s.coordinator.waitingCount)
		require.Zero(t, s.coordinator.stalledRepeatCount.Load())
		require.LessOrEqual(t, s.callbackCount, 1)
	})
	return s
}

func (s *script) GetClusterTime() int64 { return s.clusterTime }

func (*script) Counters() dispatch.Counters { return dispatch.Counters{} }

func (s *script) Submit(operation *wire.Operation, _ time.Duration, callback dispatch.Callback, token uint64) error {
	if s.refusal != nil {
		return s.refusal
	}
	if s.maxRequestCount != 0 && len(s.requests) >= s.maxRequestCount {
		return errOverloadedRefusal
	}
	if err := operation.Validate(); err != nil {
		return &dispatch.Error{Cause: err}
	}
	s.requests = append(s.requests, newRequest(s.t, operation, callback, token))
	return nil
}

func newRequest(t *testing.T, operation *wire.Operation, callback dispatch.Callback, token uint64) *request {
	r := &request{callback: callback, token: token}
	_, err := r.Decode(operation.Append(nil))
	require.NoError(t, err)
	r.body = r.GetTransaction()
	return r
}

func (s *script) submit(transaction Transaction) error {
	return s.coordinator.Submit(&transaction, s.process.Monotonic()+testTimeout, s.recordOutcome, 0)
}

func (s *script) recordOutcome(_ uint64, outcome *Outcome, err error) {
	s.callbackCount++
	s.err = err
	if err == nil {
		s.outcome = *outcome
		s.outcome.Results = slices.Clone(outcome.Results)
	}
}

// start submits transaction, and answers it as an engine on which each key's first byte is its group.
func (s *script) start(transaction Transaction) {
	require.NoError(s.t, s.submit(transaction))
	var refused []wire.Result
	for index, operation := range transaction.Operations {
		if group := operation.Key[0]; group != transaction.Operations[0].Key[0] {
			refused = append(refused, wire.Result{Sequence: uint64(index), Status: wire.StatusNotOwned, Revision: uint64(group)})
		}
	}
	whole := s.requests[0]
	s.requests = nil
	whole.answer(wire.StatusNotOwned, refused...)
}

// expect requires and takes the submitted operations, each described as "opcode key: keys of the steps".
func (s *script) expect(descriptions ...string) []*request {
	s.t.Helper()
	requests := s.requests
	s.requests = nil
	var actual []string
	for _, r := range requests {
		actual = append(actual, r.describe())
	}
	require.Equal(s.t, descriptions, actual)
	return requests
}

// accept takes the submitted operations like expect, and answers each with success.
func (s *script) accept(descriptions ...string) []*request {
	s.t.Helper()
	requests := s.expect(descriptions...)
	for _, r := range requests {
		r.succeed()
	}
	return requests
}

// answerLookup requires the lookup of an idempotency record, and answers it as a group without that record.
func (s *script) answerLookup() {
	s.t.Helper()
	index := slices.IndexFunc(s.requests, (*request).isLookup)
	require.NotEqual(s.t, -1, index, "no lookup is submitted")
	s.requests[index].answer(wire.StatusAborted)
	s.requests = slices.Delete(s.requests, index, index+1)
}

func (r *request) isLookup() bool { return r.Opcode == wire.OpLookUpRecord }

func (r *request) listSteps() (steps []wire.Operation) {
	body := r.body
	for step := (wire.Operation{}); body.NextStep(&step); {
		steps = append(steps, step)
	}
	return steps
}

func (r *request) describe() string {
	if r.Opcode == wire.OpFinish && r.body.CommitTime == 0 {
		return fmt.Sprintf("discard %s", r.Key)
	}
	var keys []string
	for _, step := range r.listSteps() {
		keys = append(keys, string(step.Key))
	}
	return strings.TrimSuffix(fmt.Sprintf("%s %s: %s", r.Opcode, r.Key, strings.Join(keys, " ")), ": ")
}

func (r *request) answerWith(status wire.Status, body wire.TransactionResult, steps ...wire.Result) {
	for _, step := range steps {
		step.Status = cmp.Or(step.Status, status)
		body.Steps = step.Append(body.Steps)
	}
	r.callback(r.token, &wire.Result{Status: status, Value: body.Append(nil)}, nil)
}

func (r *request) answer(status wire.Status, steps ...wire.Result) {
	r.answerWith(status, wire.TransactionResult{Time: commitTime}, steps...)
}

// succeed gives each step its key as its value, and its index plus one as its revision. A key that ends in "?"
// is absent.
func (r *request) succeed() {
	var results []wire.Result
	for _, step := range r.listSteps() {
		result := wire.Result{Sequence: step.Sequence, ExpiresAt: -step.Expiry}
		if !bytes.HasSuffix(step.Key, []byte("?")) {
			result.Found = true
			result.Revision = step.Sequence + 1
			result.Value = step.Key
		}
		results = append(results, result)
	}
	r.answerWith(wire.StatusOK, wire.TransactionResult{Time: commitTime, Steps: r.body.PreparedResults}, results...)
}

func (r *request) fail(cause error, isUnknown bool) {
	r.callback(r.token, nil, &dispatch.Error{Cause: cause, Unknown: isUnknown})
}

// requireValues requires that the transaction has succeeded with values, which spaces separate.
func (s *script) requireValues(values string) {
	s.t.Helper()
	require.Equal(s.t, 1, s.callbackCount)
	require.NoError(s.t, s.err)
	require.Equal(s.t, wire.StatusOK, s.outcome.Status)
	var actual []string
	for _, result := range s.outcome.Results {
		actual = append(actual, cmp.Or(string(result.Value), "-"))
	}
	require.Equal(s.t, values, strings.Join(actual, " "))
}

func (s *script) requireErrors(expectedErrors ...error) {
	s.t.Helper()
	for _, expected := range expectedErrors {
		require.ErrorIs(s.t, s.err, expected)
	}
}

func newTransaction(opcode wire.Opcode, keys string) (transaction Transaction) {
	for key := range strings.FieldsSeq(keys) {
		transaction.Operations = append(transaction.Operations, wire.Operation{Opcode: opcode, Key: []byte(key)})
	}
	return transaction
}

func newPuts(keys string) Transaction { return newTransaction(wire.OpPut, keys) }
func newGets(keys string) Transaction { return newTransaction(wire.OpGet, keys) }

func newIdempotentPuts(keys string) Transaction {
	transaction := newPuts(keys)
	transaction.IdempotencyKey = []byte("id")
	return transaction
}
