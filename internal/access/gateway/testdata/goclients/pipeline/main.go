// Command pipeline sends the commands on its input, one a line, as one pipeline of go-redis. The arguments are the
// major version and the port. It prints the first error, if any. The settings are the defaults, except for timeouts
// that no stall of the host reaches. The variable PASSWORD turns on TLS, and CALL_COUNT repeats the pipeline.
// With "timeouts" instead of a port, it prints the default read and write timeouts.
package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	redis8 "github.com/go-redis/redis/v8"
	redis9 "github.com/redis/go-redis/v9"
)

const timeout = 2 * time.Minute

func readCommands() (commands [][]any) {
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var arguments []any
		for word := range strings.SplitSeq(lines.Text(), "\t") {
			arguments = append(arguments, word)
		}
		commands = append(commands, arguments)
	}
	return commands
}

// newSender returns a function that sends commands as one pipeline.
func newSender(version, address string) func(commands [][]any) error {
	ctx := context.Background()
	password := os.Getenv("PASSWORD")
	var tlsConfig *tls.Config
	if password != "" {
		tlsConfig = &tls.Config{ServerName: "127.0.0.1"}
	}
	if version == "8" {
		pipeline := redis8.NewClient(&redis8.Options{
			Addr: address, Password: password, TLSConfig: tlsConfig, DialTimeout: timeout, ReadTimeout: timeout,
		}).Pipeline()
		return func(commands [][]any) error {
			for _, arguments := range commands {
				pipeline.Do(ctx, arguments...)
			}
			_, err := pipeline.Exec(ctx)
			return err
		}
	}
	pipeline := redis9.NewClient(&redis9.Options{
		Addr: address, Password: password, TLSConfig: tlsConfig, DialTimeout: timeout, ReadTimeout: timeout,
	}).Pipeline()
	return func(commands [][]any) error {
		for _, arguments := range commands {
			pipeline.Do(ctx, arguments...)
		}
		_, err := pipeline.Exec(ctx)
		return err
	}
}

func printDefaultTimeouts(version string) {
	if version == "8" {
		options := redis8.NewClient(&redis8.Options{}).Options()
		fmt.Println(options.ReadTimeout, options.WriteTimeout)
		return
	}
	options := redis9.NewClient(&redis9.Options{}).Options()
	fmt.Println(options.ReadTimeout, options.WriteTimeout)
}

func main() {
	if os.Args[2] == "timeouts" {
		printDefaultTimeouts(os.Args[1])
		return
	}
	sendPipeline := newSender(os.Args[1], "127.0.0.1:"+os.Args[2])
	commands := readCommands()
	callCount, _ := strconv.Atoi(os.Getenv("CALL_COUNT")) // It is 0 without the variable.
	for range max(callCount, 1) {
		if err := sendPipeline(commands); err != nil {
			fmt.Println(err)
			return
		}
	}
}
