package cli

import "github.com/alecthomas/kong"

// Model describes every command and flag, for the manual's reference.
func Model() *kong.Application {
	return kong.Must(&root{}, kong.Name("lacuna"), kong.NoDefaultHelp(), pairsMapper).Model
}
