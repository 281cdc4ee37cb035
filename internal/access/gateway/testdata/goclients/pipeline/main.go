// Command pipeline sends the commands on its input, one a line, as one pipeline of go-redis. The arguments are the
// major version and the port. It prints the first error, if any. The settings are the defaults, except for timeouts
// that no stall of the host reaches. The variable PASSWORD turns on TLS.
package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"strings"
	"time"

	redis8 "github.com/go-redis/redis/v8"
	redis9 "github.com/redis/go-redis/v9"
)

const timeout = 2 * time.Minute

func queueCommands(queue func(arguments ...any)) {
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var arguments []any
		for word := range strings.SplitSeq(lines.Text(), "\t") {
			arguments = append(arguments, word)
		}
		queue(arguments...)
	}
}

func main() {
	ctx := context.Background()
	address := "127.0.0.1:" + os.Args[2]
	password := os.Getenv("PASSWORD")
	var tlsConfig *tls.Config
	if password != "" {
		tlsConfig = &tls.Config{ServerName: "127.0.0.1"}
	}
	var err error
	if os.Args[1] == "8" {
		pipeline := redis8.NewClient(&redis8.Options{
			Addr: address, Password: password, TLSConfig: tlsConfig, DialTimeout: timeout, ReadTimeout: timeout,
		}).Pipeline()
		queueCommands(func(arguments ...any) { pipeline.Do(ctx, arguments...) })
		_, err = pipeline.Exec(ctx)
	} else {
		pipeline := redis9.NewClient(&redis9.Options{
			Addr: address, Password: password, TLSConfig: tlsConfig, DialTimeout: timeout, ReadTimeout: timeout,
		}).Pipeline()
		queueCommands(func(arguments ...any) { pipeline.Do(ctx, arguments...) })
		_, err = pipeline.Exec(ctx)
	}
	if err != nil {
		fmt.Println(err)
	}
}
