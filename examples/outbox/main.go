// Command outbox delivers each order to another system, in the order of the purchases. A shop writes an order and its
// entry under outbox/ in one transaction, and this program prints the entries. relay.go has the logic.
// Its user needs the prefix "outbox", which includes the key of its cursor.
//
//	hollowbrook cluster start --dir /tmp/cluster
//	hollowbrook feed create outbox --prefix outbox/ --retention 24h --dir /tmp/cluster
//	go run ./examples/outbox -endpoints 127.0.0.1:7000 &
//	echo '{"operations": [{"op": "put", "key": "order/7", "value": "alice"},
//	  {"op": "put", "key": "outbox/7", "value": "alice"}]}' | hollowbrook transaction - --dir /tmp/cluster
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"strings"
	"time"

	"github.com/hollowbrook/hollowbrook/client"
)

func main() {
	endpoints := flag.String("endpoints", "127.0.0.1:7000", "catalog nodes as HOST:PORT,...")
	credentialsFile := flag.String("credentials", "", "credentials file of a secure cluster")
	flag.Parse()
	store, err := client.New(client.Config{Endpoints: strings.Split(*endpoints, ","), CredentialsFile: *credentialsFile})
	if err != nil {
		log.Fatal(err)
	}
	r := &relay{store: store, deliver: func(orderID string, order []byte) error {
		_, err := fmt.Printf("deliver %s %s\n", orderID, order)
		return err
	}}
	for {
		log.Print(r.run(context.Background()))
		time.Sleep(time.Second)
	}
}
