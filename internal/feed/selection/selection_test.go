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
