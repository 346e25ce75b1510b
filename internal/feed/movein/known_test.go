package movein

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/model"
)

// lacks expects a known bug: some slot of the first steps shows a character, where the old archive has a reading.
func (s *story) lacks(match string, steps int, character string) {
	s.Helper()
	var found error
	if slots := string(s.slots("jobs", match, steps)); strings.Contains(slots, character) {
		found = fmt.Errorf("the slots are %s", slots)
	}
	knowntest.Open(s, "the slots are", found)
}

func TestKnownIssuesOfTheCopy(t *testing.T) {
	t.Parallel()
	tellAll(t, map[string]func(*story){
		"slots-beside-a-relays-scrapes": func(s *story) {
			s.outageOfARelay(22_000)
			s.lacks("", 12, "?")
		},
		"additions-that-meet": func(s *story) {
			s.offset = 20_000
			s.scraped(node, strings.Repeat("2", 12))
			s.copyOf("first")
			s.From = at(4)
			s.copyOf("jobs", "other")
			s.From, s.To = 0, at(4)
			s.copyOf("jobs")
			knowntest.Open(s, "unknown", map[bool]error{true: errors.New("their seam is unknown")}[s.slots("jobs", "", 6)[4*interval/period] == '?'])
		},
		"more-series-of-a-metric": func(s *story) {
			s.KeptAll = true
			s.scraped(node, "1111")
			s.series(`jobs{account="b",`+node+"}", "2222")
			s.copyOf(`jobs{account="a"}`)
			s.Relay.Series = must(selection.ParseAll([]string{"jobs"}))
			_, err := Copy(s.Context(), &s.old, s.archive, s.Options)
			knowntest.Open(s, "take no more series", err)
		},
		"reversal-beside-history-that-is-a-hole": func(s *story) {
			s.scraped(node+`,rack="x"`, "111")
			s.scraped(node+`,rack="y"`, "   "+strings.Repeat("2", 20))
			s.Labels = map[string]string{"rack": "x"}
			s.copy()
			s.Relay.PassLabels = []string{"rack"}
			s.refused("that time is a hole")
			void := must(s.archive.Void(s.Context(), client.Void{Match: client.MatchMachines(s.Site), Reason: "a slip"}))
			_, err := s.archive.Reverse(s.Context(), client.Reversal{ID: void.Corrections[0].ID})
			knowntest.Open(s, "would count twice", err)
		},
		"outdated-labels": func(s *story) {
			s.scraped(node+`,rack="x"`, "111")
			s.To = at(3)
			s.copy()
			s.scraped(node+`,rack="y"`, "   222222")
			s.change(client.Machine{Term: 2, Since: new(at(6))})
			s.To = model.MaxTime
			s.copy()
			s.lacks(`rack="y"`, 6, "?")
		},
	})
}
