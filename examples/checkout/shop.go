package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/hollowbrook/hollowbrook/client"
)

const maxSeatsPerOrder = 4

var (
	errSeatTaken = errors.New("the seat is taken")
	errCancelled = errors.New("the order is cancelled: it was released, or a hold expired")
	errConfirmed = errors.New("the order is confirmed")
	errSoldOut   = errors.New("not enough tickets remain")
)

// orderState only moves from confirming to confirmed, or through cancelling to cancelled.
type orderState string

const (
	stateConfirming orderState = "confirming"
	stateConfirmed  orderState = "confirmed"
	stateCancelling orderState = "cancelling"
	stateCancelled  orderState = "cancelled"
)

// order is a purchase of seats. Its ID is never reused.
type order struct {
	ID    string     `json:"id"`
	Seats []string   `json:"seats"`
	State orderState `json:"state"`
}

// shop sells the tickets of one event. It keeps no state of its own, so any number of processes
// may run it, and any of them may crash at any time.
//
// The store has no transactions across keys. A seat's key decides who may have the seat, and the
// order's key decides whether the purchase happened. Every write is conditional or has an
// idempotency key, so every method is safe to repeat after any error.
type shop struct {
	store *client.Client
	// prefix begins all keys of the event.
	prefix       string
	holdDuration time.Duration
}

func (s *shop) getSeatKey(seat string) string { return s.prefix + "seat/" + seat }
func (s *shop) getOrderKey(id string) string  { return s.prefix + "order/" + id }
func (s *shop) getStockKey() string           { return s.prefix + "stock" }

func getHeldValue(o order) []byte { return []byte("held:" + o.ID) }
func getSoldValue(o order) []byte { return []byte("sold:" + o.ID) }

// repeatWrite runs write until the cluster answers it or ctx ends.
func repeatWrite(ctx context.Context, write func() (client.Result, error)) (client.Result, error) {
	var unknownOutcome error
	for {
		result, err := write()
		if err == nil || errors.Is(err, client.ErrConditionFailed) || errors.Is(err, client.ErrOutOfBounds) {
			return result, err
		}
		if errors.Is(err, client.ErrUnknownOutcome) {
			unknownOutcome = err
		}
		if isTemporary := errors.Is(err, client.ErrTimeout) || errors.Is(err, client.ErrOverloaded); !isTemporary ||
			ctx.Err() != nil {
			// ErrNotApplied would describe only the last repetition.
			return result, cmp.Or(unknownOutcome, err)
		}
	}
}

// putIf stores value if the condition among options holds, and returns the value that key then has.
// A repetition that finds its own value thus looks like a success.
func (s *shop) putIf(
	ctx context.Context, key string, value []byte, options ...client.Option,
) (current []byte, err error) {
	result, err := repeatWrite(ctx, func() (client.Result, error) { return s.store.Put(ctx, key, value, options...) })
	if errors.Is(err, client.ErrConditionFailed) {
		return result.Value, nil
	}
	return value, err
}

// holdSeats reserves all seats of o for holdDuration, or fails with errSeatTaken and reserves none.
func (s *shop) holdSeats(ctx context.Context, o order) error {
	if len(o.Seats) == 0 || len(o.Seats) > maxSeatsPerOrder {
		return fmt.Errorf("order %s has %d seats, expected 1 to %d", o.ID, len(o.Seats), maxSeatsPerOrder)
	}
	// In a common order, two buyers of the same seats do not make each other fail.
	for _, seat := range slices.Sorted(slices.Values(o.Seats)) {
		current, err := s.putIf(ctx, s.getSeatKey(seat), getHeldValue(o), client.IfAbsent(), client.WithTTL(s.holdDuration))
		if err != nil {
			return err // The holds so far expire by themselves.
		}
		if !bytes.Equal(current, getHeldValue(o)) && !bytes.Equal(current, getSoldValue(o)) {
			return errors.Join(fmt.Errorf("seat %s: %w", seat, errSeatTaken), s.freeSeats(ctx, o, getHeldValue(o)))
		}
	}
	return nil
}

// confirmOrder buys all held seats of o, or fails with errCancelled and buys none. After any other
// error, a repeated call or recoverOrders reaches one of these two results.
func (s *shop) confirmOrder(ctx context.Context, o order) error {
	state, err := s.startOrder(ctx, o, stateConfirming)
	if err == nil && state != stateConfirmed {
		return errCancelled
	}
	return err
}

// releaseOrder frees the seats of o, or fails with errConfirmed.
func (s *shop) releaseOrder(ctx context.Context, o order) error {
	state, err := s.startOrder(ctx, o, stateCancelling)
	if err == nil && state == stateConfirmed {
		return errConfirmed
	}
	return err
}

// startOrder records o with state, unless it is recorded already, and returns its final state.
func (s *shop) startOrder(ctx context.Context, o order, state orderState) (orderState, error) {
	o, err := s.storeOrder(ctx, o, state, client.IfAbsent())
	if err != nil {
		return "", err
	}
	return s.finishOrder(ctx, o)
}

func encodeOrder(o order) []byte {
	encoded, _ := json.Marshal(o) // Strings always encode.
	return encoded
}

// storeOrder stores o with state if condition holds, and returns the record that the key then has.
func (s *shop) storeOrder(
	ctx context.Context, o order, state orderState, condition client.Option,
) (current order, err error) {
	o.State = state
	encoded, err := s.putIf(ctx, s.getOrderKey(o.ID), encodeOrder(o), condition)
	if err == nil {
		err = json.Unmarshal(encoded, &current)
	}
	return current, err
}

// finishOrder takes the recorded order o to a final state. Several processes may do so at once.
func (s *shop) finishOrder(ctx context.Context, o order) (orderState, error) {
	if o.State == stateConfirming {
		nextState, err := s.sellSeats(ctx, o)
		if err != nil {
			return "", err
		}
		// This write is the commit point. A sold seat is freed only after cancelling has won here.
		o, err = s.storeOrder(ctx, o, nextState, client.IfValue(encodeOrder(o)))
		if err != nil {
			return "", err
		}
	}
	if o.State == stateConfirmed {
		return o.State, nil
	}
	// Holds go first: a concurrent sellSeats then either has sold a seat already, or cannot.
	if err := s.freeSeats(ctx, o, getHeldValue(o), getSoldValue(o)); err != nil {
		return "", err
	}
	o, err := s.storeOrder(ctx, o, stateCancelled, client.IfValue(encodeOrder(o)))
	return o.State, err
}

// sellSeats turns the holds of o into sales, which do not expire, and returns the order's next state.
func (s *shop) sellSeats(ctx context.Context, o order) (orderState, error) {
	for _, seat := range o.Seats {
		current, err := s.putIf(ctx, s.getSeatKey(seat), getSoldValue(o), client.IfValue(getHeldValue(o)))
		if err != nil || !bytes.Equal(current, getSoldValue(o)) {
			return stateCancelling, err
		}
	}
	return stateConfirmed, nil
}

// freeSeats deletes the seats of o that have one of values, trying the values in order.
func (s *shop) freeSeats(ctx context.Context, o order, values ...[]byte) error {
	for _, seat := range o.Seats {
		for _, value := range values {
			_, err := repeatWrite(ctx, func() (client.Result, error) {
				return s.store.Delete(ctx, s.getSeatKey(seat), client.IfValue(value))
			})
			if err != nil && !errors.Is(err, client.ErrConditionFailed) {
				return err
			}
		}
	}
	return nil
}

// recoverOrders finishes the orders that crashed processes left unfinished, and returns their
// number. It is safe to run at any time.
func (s *shop) recoverOrders(ctx context.Context) (recoveredCount int, err error) {
	for entry, err := range s.store.ScanPrefix(ctx, s.getOrderKey("")) {
		var o order
		if err == nil {
			err = json.Unmarshal(entry.Value, &o)
		}
		if o.State == stateConfirming || o.State == stateCancelling {
			_, err = s.finishOrder(ctx, o)
			recoveredCount++
		}
		if err != nil {
			return recoveredCount, err
		}
	}
	return recoveredCount, nil
}

// openStock puts ticketCount general-admission tickets on sale, unless the sale is open already.
func (s *shop) openStock(ctx context.Context, ticketCount int64) error {
	_, err := s.putIf(ctx, s.getStockKey(), strconv.AppendInt(nil, ticketCount, 10), client.IfAbsent())
	return err
}

// admission is a purchase of general-admission tickets. Whoever repeats it passes the same values.
type admission struct {
	orderID     string
	ticketCount uint16
	// createdAt is when the buyer first submitted the order.
	createdAt time.Time
}

// buyAdmission takes the tickets of a from the stock, or fails with errSoldOut. A repetition gets the
// first result. It never takes tickets again: with another ticketCount it fails with
// client.ErrIdempotencyMismatch, and after the retention with client.ErrRetentionExceeded.
func (s *shop) buyAdmission(ctx context.Context, a admission) error {
	_, err := repeatWrite(ctx, func() (client.Result, error) {
		return s.store.Increment(ctx, s.getStockKey(), -int64(a.ticketCount), client.WithLowerBound(0),
			client.WithIdempotencyKey(a.orderID), client.WithFirstAttempt(a.createdAt))
	})
	if errors.Is(err, client.ErrOutOfBounds) {
		return errSoldOut
	}
	return err
}
