package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/hollowbrook/hollowbrook/client"
)

// openStore connects to the cluster that HOLLOWBROOK_ENDPOINTS names.
func openStore() *client.Client {
	store, err := client.New(client.Config{Endpoints: strings.Split(os.Getenv("HOLLOWBROOK_ENDPOINTS"), ",")})
	if err != nil {
		log.Fatal(err)
	}
	return store
}

func Example() {
	store, err := client.New(client.Config{Endpoints: strings.Split(os.Getenv("HOLLOWBROOK_ENDPOINTS"), ",")})
	if err != nil {
		log.Fatal(err)
	}
	defer func() { _ = store.Close() }()

	ctx := context.Background()
	if _, err := store.Put(ctx, "greeting", []byte("hello")); err != nil {
		fmt.Println(err)
	}
	result, err := store.Get(ctx, "greeting")
	fmt.Println(string(result.Value), err)
	// Output: hello <nil>
}

// A conditional put with a TTL is a lease. The loser learns who holds it.
func ExampleClient_Put() {
	ctx := context.Background()
	store := openStore()
	defer func() { _ = store.Close() }()
	for _, buyer := range []string{"alice", "bob"} {
		result, err := store.Put(ctx, "seat/A12", []byte(buyer), client.IfAbsent(), client.WithTTL(10*time.Minute))
		switch {
		case err == nil:
			fmt.Println(buyer, "holds the seat")
		case errors.Is(err, client.ErrConditionFailed):
			fmt.Printf("%s lost to %s\n", buyer, result.Value)
		default:
			fmt.Println(err)
		}
	}
	// Output:
	// alice holds the seat
	// bob lost to alice
}

func ExampleClient_Increment() {
	ctx := context.Background()
	store := openStore()
	defer func() { _ = store.Close() }()
	for range 3 {
		result, err := store.Increment(ctx, "tickets-sold", 2, client.WithUpperBound(5))
		fmt.Println(result.Counter, err)
	}
	// Output:
	// 2 <nil>
	// 4 <nil>
	// 4 not applied: the increment would cross a bound
}

// Two seats and the buyer's limit change together or not at all.
func ExampleClient_Transact() {
	ctx := context.Background()
	store := openStore()
	defer func() { _ = store.Close() }()
	for _, seats := range [][2]string{{"seat/B1", "seat/B2"}, {"seat/B3", "seat/B2"}} {
		results, err := store.Transact(ctx, []client.Operation{
			client.Put(seats[0], []byte("alice"), client.IfAbsent(), client.WithTTL(10*time.Minute)),
			client.Put(seats[1], []byte("alice"), client.IfAbsent(), client.WithTTL(10*time.Minute)),
			client.Increment("limit/alice", 2, client.WithUpperBound(8)),
		})
		failure, isRefused := errors.AsType[*client.OperationError](err)
		switch {
		case err == nil:
			fmt.Println("alice has", results[2].Counter, "seats")
		case isRefused:
			fmt.Printf("%s belongs to %s\n", failure.Key, failure.Result.Value)
		default:
			fmt.Println(err)
		}
	}
	_, err := store.Get(ctx, "seat/B3")
	fmt.Println(err)
	// Output:
	// alice has 2 seats
	// seat/B2 belongs to alice
	// not applied: key not found
}

// With an idempotency key, a write whose outcome is unknown can be repeated, also by another process.
func ExampleWithIdempotencyKey() {
	ctx := context.Background()
	store := openStore()
	defer func() { _ = store.Close() }()
	for range 2 {
		result, err := store.Increment(ctx, "balance", 100, client.WithIdempotencyKey("payment-7"))
		fmt.Println(result.Counter, err)
	}
	// Output:
	// 100 <nil>
	// 100 <nil>
}

// Asynchronous writes share frames and fsyncs.
func ExampleClient_ScanPrefix() {
	ctx := context.Background()
	store := openStore()
	defer func() { _ = store.Close() }()
	var futures []*client.Future
	for _, name := range []string{"opera", "ballet", "jazz"} {
		futures = append(futures, store.PutAsync(ctx, "event/"+name, []byte("on sale")))
	}
	for _, future := range futures {
		if _, err := future.Wait(); err != nil {
			fmt.Println(err)
		}
	}
	for entry, err := range store.ScanPrefix(ctx, "event/") {
		if err != nil {
			fmt.Println(err)
			break
		}
		fmt.Printf("%s: %s\n", entry.Key, entry.Value)
	}
	// Output:
	// event/ballet: on sale
	// event/jazz: on sale
	// event/opera: on sale
}
