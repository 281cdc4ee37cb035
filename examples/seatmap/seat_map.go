package main

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/client"
)

const seatPrefix = "seat/"

//go:embed index.html
var page []byte

// frame is one immutable state of the map. A slow browser skips frames, so it delays nobody and needs no queue.
type frame struct {
	// document is a JSON object with true for each taken seat.
	document []byte
	// replaced is closed once there is a later frame.
	replaced chan struct{}
}

type seatMap struct {
	store        *client.Client
	holdDuration time.Duration
	latest       atomic.Pointer[frame]
}

func newSeatMap(store *client.Client, holdDuration time.Duration) *seatMap {
	m := &seatMap{store: store, holdDuration: holdDuration}
	m.latest.Store(&frame{document: []byte("{}"), replaced: make(chan struct{})})
	return m
}

// followMirror publishes a frame for each update, until the mirror fails.
func (m *seatMap) followMirror(ctx context.Context) error {
	takenSeats := map[string]bool{}
	for update, err := range m.store.Mirror(ctx, client.Prefix(seatPrefix)) {
		if err != nil {
			return err
		}
		if update.IsSnapshot {
			clear(takenSeats)
		}
		for _, event := range update.Events {
			if seat := strings.TrimPrefix(event.Key, seatPrefix); event.Kind == client.EventPut {
				takenSeats[seat] = true
			} else { // A delete, or the expiry of a hold.
				delete(takenSeats, seat)
			}
		}
		document, err := json.Marshal(takenSeats)
		if err != nil {
			return err
		}
		close(m.latest.Swap(&frame{document: document, replaced: make(chan struct{})}).replaced)
	}
	return nil
}

func (m *seatMap) newHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(response http.ResponseWriter, _ *http.Request) { _, _ = response.Write(page) })
	mux.HandleFunc("GET /frames", m.streamFrames)
	mux.HandleFunc("POST /holds/{seat}", m.holdSeat)
	return mux
}

// streamFrames sends server-sent events until the browser leaves.
func (m *seatMap) streamFrames(response http.ResponseWriter, request *http.Request) {
	response.Header().Set("Content-Type", "text/event-stream")
	for {
		current := m.latest.Load()
		_, err := fmt.Fprintf(response, "data: %s\n\n", current.document)
		if err != nil || http.NewResponseController(response).Flush() != nil {
			return
		}
		select {
		case <-current.replaced:
		case <-request.Context().Done():
			return
		}
	}
}

// holdSeat decides by a conditional write, because the map may be stale.
func (m *seatMap) holdSeat(response http.ResponseWriter, request *http.Request) {
	key := seatPrefix + request.PathValue("seat")
	_, err := m.store.Put(request.Context(), key, []byte("held"), client.IfAbsent(), client.WithTTL(m.holdDuration))
	if errors.Is(err, client.ErrConditionFailed) {
		http.Error(response, "the seat is taken", http.StatusConflict)
	} else if err != nil {
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
	}
}
