// Lacuna is a replicated monitoring archive that says what it is missing.
// Run "lacuna --help" for its commands.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/lacuna-archive/lacuna/internal/base/priority"
	"github.com/lacuna-archive/lacuna/internal/cli"
)

func main() {
	if len(os.Args) > 1 && os.Args[1] == "serve" {
		priority.CoarsenTimers()
	}
	// The first signal asks for a clean stop; a second one ends the program at once.
	ctx, restore := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, restore)
	os.Exit(cli.Main(ctx, os.Args[1:], &cli.Console{In: os.Stdin, Out: os.Stdout, Err: os.Stderr}))
}
