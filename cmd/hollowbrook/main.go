// Command hollowbrook runs and operates a Hollowbrook cluster.
package main

import (
	"os"

	"github.com/hollowbrook/hollowbrook/internal/cli"
)

func main() { os.Exit(cli.Run(os.Args[1:], os.Stdout, os.Stderr)) }
