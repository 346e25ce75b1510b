package selection

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/model/scrape"
)

var node = map[string]string{"job": "node", "instance": "n1:9100"}

func TestProfiles(t *testing.T) {
	for specs, want := range map[string]string{
		`b,min=0,total_max=9,max_series=2 a.b-c`:   `[{"metric":"a.b-c"},{"metric":"b","min":0,"total_max":9,"max_series":2}]`,
		`a{job="slurm"} b{mode=~"x,y"},max=1 up`:   `[{"metric":"b","max":1}]`,
		`{__name__=~"node_.*",__name__!="node_a"}`: `[{"pattern":"node_.*","except":"node_a"}]`,
		`{__name__=~"u.*"}`:                        `[{"pattern":"u.*","except":"up"}]`,
		`a,total_max=9`:                            "needs a min",
		`a,b`:                                      "its own --series",
		`sum(a)`:                                   "give NAME",
		`{}`:                                       "give NAME",
		`{__name__=~"a.*",__name__=~".*b"}`:        "several patterns",
	} {
		set, err := ParseAll(strings.Fields(specs))
		got, _ := json.Marshal(set.Profile(node))
		if !strings.Contains(fmt.Sprint(string(got), err), want) {
			t.Errorf("%s: got %s, %v", specs, got, err)
		}
	}
}

func TestAdvice(t *testing.T) {
	set, _ := ParseAll([]string{"slurm_jobs", "slurm_jobz", "up", `slurm_jobs{job="slurm"}`})
	a := NewAdviser(set)
	jobs, _ := scrape.NewSeries("slurm_jobs")
	a.Saw(node, nil)
	a.Saw(map[string]string{"job": "slurm"}, []scrape.Series{jobs})
	if got := a.Advice(); len(got) != 2 || !strings.Contains(got[0], "add job=`slurm`") || !strings.Contains(got[1], "slurm_jobz") {
		t.Errorf("got %q", got)
	}
}

func TestALimitBoundsOnlyItsOwnSelectorsSeries(t *testing.T) {
	for specs, want := range map[string]string{
		`jobs{state="a"},min=1,max=64 jobs{state="b"},min=0,max=5000`:                                  "{0 5000 +Inf +Inf}",
		`jobs{state="a"},min=0,total_max=8,max_series=1 jobs{user="b"},min=0,total_max=9,max_series=2`: "{0 9 17 3}",
		`jobs{state="a"},min=0,max=64 jobs`:                                                            "{-Inf +Inf +Inf +Inf}",
		`jobs{state="a"},max=64 {__name__=~"j.*"},max=99`:                                              "{-Inf 99 +Inf +Inf}",
		`{__name__=~"jo.*",state="a"},max=64 {__name__=~"j.*"},max=99`:                                 "{-Inf 99 +Inf +Inf}",
		`{__name__=~"jo.*",state="a"},max=64 {__name__=~"load.*"},max=99`:                              "{-Inf 64 +Inf +Inf}",
		`jobs{state=~"a|b"},max=64 jobs{state="a"}`:                                                    "{-Inf 64 +Inf +Inf}",
		`jobs{job="batch"},max=64 jobs,min=0 jobs{job="other"},max=1`:                                  "{0 64 +Inf +Inf}",
	} {
		set, err := ParseAll(strings.Fields(specs))
		if err != nil {
			t.Fatal(err)
		}
		profile, err := scrape.NewProfile(set.Profile(map[string]string{"job": "batch"}))
		if err != nil {
			t.Fatal(err)
		}
		if got, _ := profile.Limits("jobs"); fmt.Sprint(got) != want {
			t.Errorf("%s: got %v, want %s", specs, got, want)
		}
	}
}
