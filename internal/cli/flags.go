package cli

import (
	"fmt"
	"reflect"
	"regexp"
	"strings"

	"github.com/alecthomas/kong"
)

// checkRepeats refuses a flag of one value that is given twice. The parser would keep the last
// without a word, so that a second --match would widen a selection that it was meant to narrow.
func checkRepeats(command *kong.Context) error {
	seen := map[*kong.Flag]bool{}
	for _, step := range command.Path {
		flag := step.Flag
		if flag == nil || step.Resolved || flag.IsCumulative() || flag.IsBool() {
			continue
		}
		if seen[flag] {
			remedy := "give it once"
			if flag.Name == "match" {
				remedy = `put all the matchers in one, as in '{site="ayr",gpu="a100"}'`
			}
			return fmt.Errorf("--%s is given more than once: %s", flag.Name, remedy)
		}
		seen[flag] = true
	}
	return nil
}

// checkEmpty refuses a flag whose value is blank, as from a script's unset variable. It would pass for no flag, and
// without --match, --site or --expires a command reaches further. An empty --zone is no zone, as the node's unit passes
// it, and an empty --by is one group.
func checkEmpty(command *kong.Context) error {
	for i, arg := range command.Args {
		name, value, joined := strings.Cut(arg, "=")
		if name == "--zone" || name == "--by" {
			continue
		}
		if !joined && i+1 < len(command.Args) {
			value = command.Args[i+1]
		}
		if flag := givenFlag(command, name); flag != nil && !flag.IsBool() && strings.TrimSpace(value) == "" {
			return fmt.Errorf("%s is empty: give it a value, or leave it out", name)
		}
	}
	return nil
}

// givenFlag returns the flag that is spelled so, such as --site, if it is on the command line.
func givenFlag(command *kong.Context, spelled string) *kong.Flag {
	for _, step := range command.Path {
		if step.Flag != nil && !step.Resolved && "--"+step.Flag.Name == spelled {
			return step.Flag
		}
	}
	return nil
}

// pairsMapper reads every flag of NAME=VALUE pairs.
var pairsMapper = kong.TypeMapper(reflect.TypeFor[map[string]string](), kong.MapperFunc(decodePairs))

func decodePairs(ctx *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := ctx.Scan.PopValueInto("NAME=VALUE", &text); err != nil {
		return err
	}
	if target.IsNil() {
		target.Set(reflect.ValueOf(map[string]string{}))
	}
	pairs := target.Interface().(map[string]string)
	for _, pair := range splitPairs(text) {
		name, value, ok := strings.Cut(pair, "=")
		if name = strings.TrimSpace(name); !ok {
			return fmt.Errorf("%q is not NAME=VALUE", pair)
		}
		if before, given := pairs[name]; given && before != value {
			return fmt.Errorf("%s is given as both %q and %q: give it once", name, before, value)
		}
		pairs[name] = value
	}
	return nil
}

// nextPair is a comma that the name of another pair follows.
var nextPair = regexp.MustCompile(`^,\s*[\w.-]+=`)

// splitPairs cuts text at each semicolon, and at each comma that begins another pair, so that
// rack=1,2 stays one. A backslash before either makes it part of the value.
func splitPairs(text string) (pairs []string) {
	var pair []byte
	for i := 0; i < len(text); i++ {
		switch rest := text[i:]; {
		case strings.HasPrefix(rest, `\,`) || strings.HasPrefix(rest, `\;`):
			i++
			pair = append(pair, text[i])
		case rest[0] == ';' || nextPair.MatchString(rest):
			pairs, pair = append(pairs, string(pair)), pair[:0]
		default:
			pair = append(pair, rest[0])
		}
	}
	if len(pair) > 0 {
		pairs = append(pairs, string(pair))
	}
	return pairs
}
