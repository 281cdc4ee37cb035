//go:build !race

package faulttest

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	accountCount = 6
	minBalance   = -12
)

// bank checks what the history checker does not model: idempotency keys, repeated keys and backups. A transfer moves
// an amount between two accounts and writes a receipt. Two clients each repeat it under one idempotency key until they
// have its outcome. So at every instant, the balances are exactly those that the receipts give.
type bank struct {
	cluster      *cluster
	clients      []*transactionClient
	transfers    []*transfer
	pendingCount int
	isStopped    bool
	events       map[string]int
}

type transfer struct {
	transaction coordinator.Transaction
	from, to    int
	amount      int64
	receiptKey  string
	// outcome is the first that a client has received, at outcomeTime.
	outcome     *transactionOutcome
	outcomeTime time.Duration
}

func formatAccountKey(account int) string {
	return formatKey(account*randomKeyCount/accountCount) + "/account"
}

func (c *cluster) startBank(clients []*transactionClient) *bank {
	b := &bank{cluster: c, clients: clients, events: map[string]int{
		"repeated transfers": 0, "refused transfers": 0, "committed transfers": 0, "audits": 0,
	}}
	b.repeat(b.startTransfer)
	b.repeat(b.startTransfer)
	b.repeat(b.startAudit)
	return b
}

// repeat runs start again some time after each of its runs has called next.
func (b *bank) repeat(start func(next func())) {
	b.cluster.world.After(b.cluster.drawDuration(80*time.Millisecond), func() {
		if !b.isStopped {
			b.pendingCount++
			start(func() { b.pendingCount--; b.repeat(start) })
		}
	})
}

func (b *bank) startTransfer(next func()) {
	c := b.cluster
	accounts := c.random.Perm(accountCount)
	added := &transfer{
		from: accounts[0], to: accounts[1], amount: 1 + c.random.Int64N(9),
		receiptKey: fmt.Sprintf("%s/receipt/%d", formatKey(c.random.IntN(randomKeyCount)), len(b.transfers)),
	}
	debit := newIncrement(formatAccountKey(added.from))
	debit.Options = wire.Options{Delta: -added.amount, HasLowerBound: true, LowerBound: minBalance}
	credit := newIncrement(formatAccountKey(added.to))
	credit.Delta = added.amount
	receipt := newPut(added.receiptKey, "paid")
	if c.random.IntN(2) == 0 { // The step of a repeat then fails because of the first call.
		receipt.Condition = wire.ConditionAbsent
	}
	operations := []wire.Operation{debit, credit, receipt}
	c.random.Shuffle(len(operations), func(i, j int) { operations[i], operations[j] = operations[j], operations[i] })
	added.transaction = coordinator.Transaction{
		Operations: append(operations, newGet(added.receiptKey)), IdempotencyKey: fmt.Append(nil, len(b.transfers)),
	}
	b.transfers = append(b.transfers, added)
	b.pendingCount++
	c.world.After(c.drawDuration(drawElement(c, []time.Duration{5 * time.Millisecond, time.Second})), func() {
		b.submitTransfer(added, func() { b.pendingCount-- })
	})
	b.submitTransfer(added, next)
}

func (b *bank) drawTimeout() time.Duration {
	return 5*time.Millisecond + b.cluster.drawDuration(2*time.Second)
}

func (b *bank) submitTransfer(submitted *transfer, done func()) {
	c := b.cluster
	drawElement(c, b.clients).submitUnrecorded(submitted.transaction, b.drawTimeout(), func(outcome *transactionOutcome) {
		id := submitted.receiptKey
		c.trace("transfer %s: %s, error %v", id, outcome.Status, outcome.err)
		switch {
		case outcome.err != nil:
			b.events["repeated transfers"]++
			c.world.After(c.drawDuration(10*time.Millisecond), func() { b.submitTransfer(submitted, done) })
			return
		case submitted.outcome != nil:
			require.Equal(c.t, submitted.outcome.Outcome, outcome.Outcome, "seed %d: outcomes of %s", c.seed, id)
			done()
			return
		case outcome.Status == wire.StatusOK:
			b.events["committed transfers"]++
			require.Equal(c.t, "paid", string(outcome.Results[3].Value), "seed %d: the read after the put of %s", c.seed, id)
		default:
			b.events["refused transfers"]++
			require.Equal(c.t, wire.StatusOutOfBounds, outcome.Status, "seed %d: %s", c.seed, id)
		}
		submitted.outcome = outcome
		submitted.outcomeTime = c.world.Now()
		done()
	})
}

// startAudit reads all accounts at one instant.
func (b *bank) startAudit(next func()) {
	c := b.cluster
	var audit coordinator.Transaction
	for _, account := range c.random.Perm(accountCount) {
		audit.Operations = append(audit.Operations, newGet(formatAccountKey(account)))
	}
	drawElement(c, b.clients).submitUnrecorded(audit, b.drawTimeout(), func(outcome *transactionOutcome) {
		sum := int64(0)
		for _, result := range outcome.Results {
			sum += parseBalance(string(result.Value))
		}
		require.Zero(c.t, sum, "seed %d: the sum of the accounts at %s", c.seed, c.world.Now())
		if outcome.err == nil {
			b.events["audits"]++
		}
		next()
	})
}

func parseBalance(value string) int64 {
	balance, _ := strconv.ParseInt(value, 10, 64) // An absent account has the balance 0.
	return balance
}

// checkValues returns an error unless values, a copy of the store from startTime or later, is one instant of the bank.
func (b *bank) checkValues(values map[string]string, startTime time.Duration) error {
	var balances [accountCount]int64
	for _, t := range b.transfers {
		_, hasReceipt := values[t.receiptKey]
		isCommitted := t.outcome != nil && t.outcome.Status == wire.StatusOK
		switch {
		case hasReceipt && t.outcome != nil && !isCommitted:
			return fmt.Errorf("%s exists, but its transfer ended with %s", t.receiptKey, t.outcome.Status)
		case hasReceipt:
			balances[t.from] -= t.amount
			balances[t.to] += t.amount
		case isCommitted && t.outcomeTime < startTime:
			return fmt.Errorf("%s is absent, but was acknowledged at %s, before %s", t.receiptKey, t.outcomeTime, startTime)
		}
	}
	for account, expected := range balances {
		if key := formatAccountKey(account); parseBalance(values[key]) != expected || expected < minBalance {
			return fmt.Errorf("%s is %q, and the receipts give %d", key, values[key], expected)
		}
	}
	return nil
}

// verify waits for the outcome of every transfer, and compares the outcomes with the store.
func (b *bank) verify() {
	c := b.cluster
	c.t.Helper()
	c.endFaults()
	b.isStopped = true
	c.waitUntil("all transfers", func() bool { return b.pendingCount == 0 })
	values := map[string]string{}
	reader := c.newClient()
	for start := []byte(formatKey(0)); len(start) > 0; {
		scan := wire.Operation{Opcode: wire.OpScan, Key: start, Options: wire.Options{Limit: wire.MaxScanLimit}}
		var page wire.ScanPage
		require.NoError(c.t, page.Decode(reader.execute(scan).Value))
		for record, err := range wire.DecodeRecords(page.Records) {
			require.NoError(c.t, err)
			if key := string(record.Key); !strings.HasSuffix(key, "/bulk") {
				values[key] = string(record.Value)
			}
		}
		start = page.ResumeKey
	}
	require.NoError(c.t, b.checkValues(values, c.world.Now()+1), "seed %d", c.seed)
}
