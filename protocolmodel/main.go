// Command protocolmodel checks the replication rules of docs/internals/replication.md on one shard of three
// replicas and up to three facts. It visits every state within a budget of faults, with unlimited
// loss, duplication and reordering of messages, and compares states by 64-bit fingerprints.
//
//	go run . -run '^without/' -bits 28 # each broken rule, with its counterexample
//	go run . -run '^holds/out-stays-dead-' -bits 29 # some cases of the rules as documented; takes up to 18 GB
//
// All the holds cases together take hours, and some do not fit into that table.
package main

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"runtime/debug"
)

func main() {
	pattern := flag.String("run", ".", "regular expression for the cases to run")
	bits := flag.Int(
		"bits",
		26,
		"log2 of the state table's size, at 16 bytes an entry; the search takes up to five times that",
	)
	flag.Parse()
	match, err := regexp.Compile(*pattern)
	if err != nil || *bits < 20 || *bits > 36 {
		fmt.Fprintln(os.Stderr, "-run takes a regular expression, and -bits a number from 20 to 36")
		os.Exit(2)
	}
	debug.SetGCPercent(20) // most of the heap is the table
	code := 0
	for _, c := range cases() {
		if match.MatchString(c.name) {
			debug.FreeOSMemory() // the last case's table
			result := c.explore(*bits)
			if fmt.Println(result); !result.asExpected() {
				code = 1
			}
		}
	}
	os.Exit(code)
}
