package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/hollowbrook/hollowbrook/client"
)

const minSeatsPerOrder, maxSeatsPerOrder = 2, 8

var (
	errSeatTaken    = errors.New("the seat is taken")
	errNotHeld      = errors.New("the hold has expired or was released")
	errLimitReached = errors.New("the buyer's purchase limit is reached")
	errSoldOut      = errors.New("not enough tickets remain")
)

// order is a purchase of seats or of general-admission tickets. Its ID is never reused, and whoever
// repeats a step passes the same values.
type order struct {
	ID             string   `json:"id"`
	Buyer          string   `json:"buyer"`
	Seats          []string `json:"seats,omitempty"`
	AdmissionCount uint16   `json:"admission_count,omitempty"`
	// CreatedAt is when the buyer first submitted the order.
	CreatedAt time.Time `json:"created_at"`
}

// shop sells the tickets of one event. Each step is one transaction, so any number of processes may run the
// shop, and one that crashes leaves nothing to repair. Every method is safe to repeat after any error.
type shop struct {
	store *client.Client
	// prefix begins all keys of the event.
	prefix       string
	holdDuration time.Duration
	// purchaseLimit bounds the seats and general-admission tickets of one buyer.
	purchaseLimit int64
}

func (s *shop) getSeatKey(seat string) string   { return s.prefix + "seat/" + seat }
func (s *shop) getOrderKey(id string) string    { return s.prefix + "order/" + id }
func (s *shop) getBuyerKey(buyer string) string { return s.prefix + "buyer/" + buyer }
func (s *shop) getStockKey() string             { return s.prefix + "stock" }

func getHeldValue(o order) []byte { return []byte("held:" + o.ID) }
func getSoldValue(o order) []byte { return []byte("sold:" + o.ID) }

// holdSeats reserves all seats of o for holdDuration, or fails with errSeatTaken and reserves none.
// The idempotency key gives a repetition the first result.
func (s *shop) holdSeats(ctx context.Context, o order) error {
	if len(o.Seats) < minSeatsPerOrder || len(o.Seats) > maxSeatsPerOrder {
		return fmt.Errorf("order %s has %d seats, expected %d to %d", o.ID, len(o.Seats), minSeatsPerOrder, maxSeatsPerOrder)
	}
	var holds []client.Operation
	for _, seat := range o.Seats {
		holds = append(holds,
			client.Put(s.getSeatKey(seat), getHeldValue(o), client.IfAbsent(), client.WithTTL(s.holdDuration)))
	}
	err := s.transact(ctx, holds, client.WithIdempotencyKey(o.ID), client.WithFirstAttempt(o.CreatedAt))
	if failure, isRefused := errors.AsType[*client.OperationError](err); isRefused {
		return fmt.Errorf("seat %s: %w", o.Seats[failure.Index], errSeatTaken)
	}
	return err
}

// releaseSeats ends the hold of o, if it still exists. The seats of a hold expire together.
func (s *shop) releaseSeats(ctx context.Context, o order) error {
	var releases []client.Operation
	for _, seat := range o.Seats {
		releases = append(releases, client.Delete(s.getSeatKey(seat), client.IfValue(getHeldValue(o))))
	}
	if err := s.transact(ctx, releases); !errors.Is(err, client.ErrConditionFailed) {
		return err
	}
	return nil
}

// buySeats turns the hold of o into a sale, or fails with errNotHeld or errLimitReached and changes nothing.
func (s *shop) buySeats(ctx context.Context, o order) error {
	var sales []client.Operation
	for _, seat := range o.Seats {
		sales = append(sales, client.Put(s.getSeatKey(seat), getSoldValue(o), client.IfValue(getHeldValue(o))))
	}
	return s.placeOrder(ctx, o, int64(len(o.Seats)), sales, errNotHeld)
}

// openStock puts ticketCount general-admission tickets on sale, unless the sale is open already.
func (s *shop) openStock(ctx context.Context, ticketCount int64) error {
	_, err := s.store.Put(ctx, s.getStockKey(), strconv.AppendInt(nil, ticketCount, 10), client.IfAbsent())
	if errors.Is(err, client.ErrConditionFailed) {
		return nil
	}
	return err
}

// buyAdmission takes the tickets of o from the stock, or fails with errSoldOut or errLimitReached and takes none.
func (s *shop) buyAdmission(ctx context.Context, o order) error {
	ticketCount := int64(o.AdmissionCount)
	sale := client.Increment(s.getStockKey(), -ticketCount, client.WithLowerBound(0))
	return s.placeOrder(ctx, o, ticketCount, []client.Operation{sale}, errSoldOut)
}

// placeOrder applies sales, counts the tickets against the buyer's limit and stores o, all or none. It returns
// saleError if one of sales fails. The order's key makes that happen at most once, however late a repetition is.
func (s *shop) placeOrder(
	ctx context.Context, o order, ticketCount int64, sales []client.Operation, saleError error,
) error {
	if ticketCount == 0 {
		return fmt.Errorf("order %s has 0 tickets, expected at least 1", o.ID)
	}
	encoded, err := json.Marshal(o)
	if err != nil {
		return err
	}
	err = s.transact(ctx, append(sales,
		client.Increment(s.getBuyerKey(o.Buyer), ticketCount, client.WithUpperBound(s.purchaseLimit)),
		client.Put(s.getOrderKey(o.ID), encoded, client.IfAbsent())))
	failure, isRefused := errors.AsType[*client.OperationError](err)
	if !isRefused {
		return err
	}
	// The cause may be this order itself, placed by an attempt whose outcome was unknown.
	err = s.transact(ctx, []client.Operation{client.Check(s.getOrderKey(o.ID), client.IfAbsent())})
	switch {
	case errors.Is(err, client.ErrConditionFailed):
		return nil
	case err != nil:
		return fmt.Errorf("%w: look up order %s: %s", client.ErrUnknownOutcome, o.ID, err.Error())
	case failure.Index < len(sales):
		return saleError
	default:
		return errLimitReached
	}
}

// transact repeats a transaction until the cluster answers it or ctx ends.
func (s *shop) transact(ctx context.Context, operations []client.Operation, options ...client.Option) error {
	var unknownOutcome error
	for {
		_, err := s.store.Transact(ctx, operations, options...)
		if _, isRefused := errors.AsType[*client.OperationError](err); isRefused || err == nil {
			return err
		}
		if errors.Is(err, client.ErrUnknownOutcome) {
			unknownOutcome = err
		}
		isTemporary := errors.Is(err, client.ErrTimeout) || errors.Is(err, client.ErrOverloaded) ||
			errors.Is(err, client.ErrResultExpired)
		if !isTemporary || ctx.Err() != nil {
			return cmp.Or(unknownOutcome, err) // ErrNotApplied would describe only the last repetition.
		}
	}
}
