package cli

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
)

// A relay's --config file is its flags in YAML, so it needs no rules of its own.

// rereadFlags parses the command line again, with that file as it is now.
type rereadFlags func() (*root, error)

// withConfigFile returns the arguments of a relay or a copy, followed by the flags of its file.
func withConfigFile(args []string) ([]string, error) {
	at := slices.IndexFunc(args, func(arg string) bool { return arg == "--config" || strings.HasPrefix(arg, "--config=") })
	if at < 0 || args[0] != "relay" && args[0] != "copy" {
		return args, nil
	}
	file, joined := strings.CutPrefix(args[at], "--config=")
	if !joined {
		file = append(args[at+1:len(args):len(args)], "")[0]
	}
	flags, err := readFlags(file)
	if err != nil {
		return nil, fmt.Errorf("--config %s: %w", file, err)
	}
	if args[0] == "copy" { // it borrows the file, and needs another token at least
		nameOf := func(flag string) string {
			name, _, _ := strings.Cut(flag, "=")
			return strings.TrimSuffix(name, "-file")
		}
		flags = slices.DeleteFunc(flags, func(flag string) bool {
			return slices.ContainsFunc(args, func(arg string) bool { return nameOf(arg) == nameOf(flag) })
		})
	}
	return slices.Concat(args, flags), nil
}

func readFlags(file string) (flags []string, _ error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	var settings map[string]yaml.Node
	if err := yaml.Load(text, &settings); err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		values, ok := valuesOf(new(settings[name]), name == "label" || name == "machine-name")
		if !ok || name == "help" {
			return nil, fmt.Errorf("line %d: give the flag %s a value or a list of values, and put selectors in single quotes", settings[name].Line, name)
		}
		for _, value := range values {
			flags = append(flags, "--"+name+"="+value)
		}
	}
	return flags, nil
}

// valuesOf returns the text of a value, of each in a list, or of each pair.
func valuesOf(node *yaml.Node, takesPairs bool) (values []string, ok bool) {
	for _, item := range node.Content {
		if item.Kind != yaml.ScalarNode {
			return nil, false
		}
		values = append(values, item.Value)
	}
	if node.Kind == yaml.ScalarNode {
		return []string{node.Value}, node.Value != ""
	}
	if node.Kind != yaml.MappingNode {
		return values, node.Kind == yaml.SequenceNode
	}
	var pairs []string
	for pair := range slices.Chunk(values, 2) {
		pairs = append(pairs, strings.Join(pair, "="))
	}
	return pairs, takesPairs
}

// awaitChange returns a file's content once that is another, and has stayed so for a while: half a file may be valid too.
func awaitChange(ctx context.Context, file string, known []byte) ([]byte, error) {
	last, steady := known, 0
	for sleep.For(ctx, time.Second) == nil {
		text, err := os.ReadFile(file)
		if err != nil || !bytes.Equal(text, last) {
			last, steady = text, 0
			continue
		}
		steady++
		if steady >= 2 && !bytes.Equal(text, known) {
			return text, nil
		}
	}
	return nil, ctx.Err()
}
