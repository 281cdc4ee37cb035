// Command seatmap serves a live seat map. A click holds a seat for ten seconds, and every browser sees the hold and its
// expiry. One mirror serves all browsers of a process, so the cluster's load does not depend on their number.
//
//	hollowbrook cluster start --dir /tmp/cluster
//	hollowbrook feed create seats --prefix seat/ --dir /tmp/cluster
//	go run ./examples/seatmap -endpoints 127.0.0.1:7000   # Then open http://127.0.0.1:8080 in two windows.
package main

import (
	"context"
	"flag"
	"log"
	"net/http"
	"strings"
	"time"

	"github.com/hollowbrook/hollowbrook/client"
)

func main() {
	endpoints := flag.String("endpoints", "127.0.0.1:7000", "catalog nodes as HOST:PORT,...")
	credentialsFile := flag.String("credentials", "", "credentials file of a secure cluster")
	listenAddress := flag.String("listen", "127.0.0.1:8080", "address of the page")
	flag.Parse()
	store, err := client.New(client.Config{Endpoints: strings.Split(*endpoints, ","), CredentialsFile: *credentialsFile})
	if err != nil {
		log.Fatal(err)
	}
	seats := newSeatMap(store, 10*time.Second)
	go func() {
		for {
			log.Print(seats.followMirror(context.Background()))
			time.Sleep(time.Second)
		}
	}()
	server := &http.Server{Addr: *listenAddress, Handler: seats.newHandler(), ReadHeaderTimeout: 10 * time.Second}
	log.Fatal(server.ListenAndServe())
}
