package movein

import (
	"testing"

	"github.com/lacuna-archive/lacuna/internal/feed/selection"
)

func TestSiblings(t *testing.T) {
	tellAll(t, map[string]func(*story){
		"two-senders-stop-a-copy": func(s *story) {
			s.scraped(node+`,monitor="a"`, "1111")
			s.scraped(node+`,monitor="b"`, "1111")
			s.refused("--replica-label monitor")
			s.Relay.ReplicaLabels = []string{"monitor"}
			s.copy()
			s.shows("jobs", "", "1111")
		},
		"series-keep-their-own-value-of-a-passed-label": func(s *story) {
			s.Relay.PassLabels, s.Relay.Series = []string{"account"}, must(selection.ParseAll([]string{"jobs"}))
			s.series(`up{`+node+`,account="login"}`, "1111")
			s.series(selection.Count+`{`+node+`,account="login"}`, "1111")
			s.series(`jobs{`+node+`,account="login"}`, "1111")
			s.scraped(`job="slurm",instance="HOST:9341"`, "2222")
			s.copy()
			s.shows("jobs", `account="a"`, "2222")
			s.shows("jobs", `account="login"`, "1111")
		},
	})
}
