package cli

import (
	"maps"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func TestRepeatedFlagsAreRefused(t *testing.T) {
	for command, flag := range map[string]string{
		`machines retire --match site="a" --match gpu="b" --yes`: "--match",
		`machines --match site="a" --match=gpu="b"`:              "--match",
		`query jobs --from now-1h --step 1m --from now-2h`:       "--from",
		`agent --site a --site b`:                                "--site",
	} {
		var out strings.Builder
		code := Main(t.Context(), strings.Fields(command), &Console{In: strings.NewReader(""), Out: &out, Err: &out})
		if code != exitUsage || !strings.Contains(out.String(), flag+" is given more than once") {
			t.Errorf("%s: exit %d: %s", command, code, &out)
		}
	}
}

func TestPairs(t *testing.T) {
	for given, want := range map[string]map[string]string{
		`a=1,b=2`:       {"a": "1", "b": "2"},
		`a=1, b=2|c=3`:  {"a": "1", "b": "2", "c": "3"},
		`a=1;b=2;`:      {"a": "1", "b": "2"},
		`racks=1,2,b=x`: {"racks": "1,2", "b": "x"},
		`dn=a\,o=b\;c`:  {"dn": "a,o=b;c"},
		`a=1|a=1`:       {"a": "1"},
		`a=1|a=2`:       nil,
		`a=1,a=2`:       nil,
		`a`:             nil,
	} {
		var flags struct{ Label map[string]string }
		var args []string
		for value := range strings.SplitSeq(given, "|") {
			args = append(args, "--label", value)
		}
		_, err := kong.Must(&flags, pairsMapper).Parse(args)
		if (err != nil) != (want == nil) || err == nil && !maps.Equal(flags.Label, want) {
			t.Errorf("%s: got %v, %v; want %v", given, flags.Label, err, want)
		}
	}
}

func TestEmptyFlagsAreRefused(t *testing.T) {
	for command, flag := range map[string]string{
		`token|create|guest|--role|read|--site|`:                "--site",
		`token|create|guest|--site=|--role|read`:                "--site",
		`token|create|guest|--role|read|--expires|`:             "--expires",
		`machines|retire|--match||--silent-for|30d|--yes`:       "--match",
		`machines|close|--match| |--yes`:                        "--match",
		`machines|retire|n1|--metric||--yes`:                    "--metric",
		`machines|retire|n1|--yes|--token|`:                     "--token",
		`import|a.csv|--metric|m|--site|s|--machine|n|--where|`: "--where",
	} {
		var out strings.Builder
		args := append(strings.Split(command, "|"), "--url", "://")
		code := Main(t.Context(), args, &Console{In: strings.NewReader(""), Out: &out, Err: &out})
		if code != exitUsage || !strings.Contains(out.String(), flag+" is empty") {
			t.Errorf("%s: exit %d: %s", command, code, &out)
		}
	}
}

// The node's unit passes --zone=${ZONE}, and zones are optional.
func TestEmptyFlagsThatMeanNoneAreTaken(t *testing.T) {
	for _, command := range []string{
		`serve|--name|a|--zone=|--listen|no port|--peer-listen|no port|--peers|a=no port|--data|` + t.TempDir(),
		`availability|jobs|--by||--url|://`,
		`query|jobs|--by=|--url|://`,
	} {
		var out strings.Builder
		Main(t.Context(), strings.Split(command, "|"), &Console{In: strings.NewReader(""), Out: &out, Err: &out})
		if !strings.Contains(out.String(), "no port") && !strings.Contains(out.String(), "://") {
			t.Errorf("%s did not get as far as its bad address: %s", command, &out)
		}
	}
}
