package listings

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestUncovered(t *testing.T) {
	const (
		slots   = `"period":"10ms","start":20`
		jobs    = `"streams":{"jobs":{` + slots + `}}`
		load    = `"target/a":{` + slots + `,"target":{"profile":[{"metric":"load"}]}}`
		fortyOn = `"period":"10ms","waiting":40,"start":60,"end":60`
	)
	all := model.Span{From: 20, To: 100}
	stream := Sighting{Span: all, Name: "jobs", Lived: true}
	early := Sighting{Span: model.Span{To: 100}, Name: "jobs"}
	target := func(labels map[string]string, rules ...wire.Rule) Sighting {
		return Sighting{Span: all, Name: "target/a", Target: &wire.Target{Labels: labels, Profile: rules}, Lived: true}
	}
	both := target(nil, wire.Rule{Metric: "load"}, wire.Rule{Metric: "jobs"})
	kinds := map[Kind]string{
		Undeclared: "undeclared", BeforeStart: "early", BeforeTerm: "between", AfterEnd: "late", Ceded: "ceded", OtherLabels: "labels", OtherRules: "rules",
	}
	for name, c := range map[string]struct {
		seen        Sighting
		terms, want string
	}{
		"covered":                    {stream, `{` + jobs + `}`, ""},
		"no machine":                 {stream, ``, "undeclared 20-100"},
		"before the start":           {early, `{` + jobs + `}`, "early 5-20"},
		"waiting before the start":   {early, `{"streams":{"jobs":{` + slots + `,"waiting":13}}}`, "early 5-10"},
		"after the end":              {stream, `{"end":45,` + jobs + `}`, "late 50-100"},
		"only due after the end":     {Sighting{Span: all, Name: "jobs"}, `{"end":45,` + jobs + `}`, ""},
		"a seam within a slot":       {stream, `{"end":45,` + jobs + `},{"since":45,` + jobs + `}`, ""},
		"between terms":              {stream, `{"end":40,` + jobs + `},{"since":70,` + jobs + `}`, "between 40-70"},
		"waiting between terms":      {stream, `{"end":40,` + jobs + `},{"since":70,"streams":{"jobs":{` + slots + `,"waiting":50}}}`, "between 40-50"},
		"waiting only at the start":  {stream, `{"end":40,` + jobs + `},{"since":70,"streams":{"jobs":{` + slots + `,"waiting":10}}}`, "between 40-70"},
		"a history before its term":  {stream, `{"since":70,` + jobs + `}`, "between 20-70"},
		"another site":               {Sighting{Span: all, Name: "jobs", Site: "b"}, `{"site":"a","end":40,` + jobs + `},{"site":"b","since":40,` + jobs + `}`, "labels 20-40"},
		"other labels":               {Sighting{Span: all, Name: "jobs", Labels: map[string]string{}}, `{"labels":{"a":"b"},` + jobs + `}`, "labels 20-100"},
		"a target answers":           {stream, `{"streams":{"target/a":{` + fortyOn + `,"target":{"profile":[{"pattern":"j.*"}]}}}}`, "undeclared 20-40, ceded 40-60, undeclared 60-100"},
		"a target that is set aside": {stream, `{"streams":{"target/a":{` + slots + `,"target":{"aside":true,"profile":[{"pattern":".+"}]}}}}`, "undeclared 20-100"},
		"fewer rules":                {target(nil, wire.Rule{Metric: "load"}), `{"streams":{"target/a":{` + slots + `,"target":{"profile":[{"pattern":".+"}]}}}}`, ""},
		"another rule":               {both, `{"streams":{` + load + `}}`, "rules 20-100 jobs"},
		"a target's labels":          {target(map[string]string{"a": "b"}, wire.Rule{Metric: "load"}), `{"streams":{` + load + `}}`, "rules 20-100 load"},
		"a stream has the rule":      {both, `{"streams":{` + load + `,"jobs":{` + fortyOn + `}}}`, "rules 20-40 jobs, rules 60-100 jobs"},
		"a tail has the rule":        {both, `{"streams":{` + load + `,"target/b":{` + fortyOn + `,"target":{"profile":[{"metric":"jobs"}]}}}}`, "rules 20-40 jobs, rules 60-100 jobs"},
		"a tail with other labels":   {both, `{"streams":{` + load + `,"target/b":{` + slots + `,"target":{"labels":{"a":"b"},"profile":[{"metric":"jobs"}]}}}}`, "rules 20-100 jobs"},
		"a tail has a pattern's rest": {
			target(nil, wire.Rule{Pattern: "l.*"}),
			`{"streams":{` + load + `,"target/b":{` + fortyOn + `,"target":{"profile":[{"pattern":"l.*","except":"(?:)|(?:load)"}]}}}}`, "rules 20-40 l.*, rules 60-100 l.*",
		},
	} {
		var terms []wire.Machine
		if err := json.Unmarshal([]byte("["+c.terms+"]"), &terms); err != nil {
			t.Fatal(name, err)
		}
		var got []string
		for _, l := range Uncovered([]Sighting{c.seen}, terms, 5) {
			text := fmt.Sprintf("%s %d-%d", kinds[l.Kind], l.From, l.To)
			for _, rule := range l.Rules {
				text += " " + rule.Metric + rule.Pattern
			}
			got = append(got, text)
		}
		if got := strings.Join(got, ", "); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}
