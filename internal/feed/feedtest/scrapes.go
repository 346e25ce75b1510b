package feedtest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

// Scrapes returns those that an archive holds of a target in [from, to), in all terms, by time. Each is its samples in
// order, such as `jobs{account="atlas"} 3; load{} 1`.
func Scrapes(t testing.TB, archive *client.Client, machine, target string, from, to int64) map[int64]string {
	t.Helper()
	held, err := archive.Readings(t.Context(),
		client.Selection{Metric: target, Match: client.MatchMachines(machine), From: from, To: to, Scrapes: true})
	if client.HasCode(err, client.CodeNoMatch) {
		return nil
	} else if err != nil {
		t.Fatal(err)
	}
	byTime := map[int64]string{}
	for _, source := range held.Sources {
		for _, run := range source.Runs {
			for i, scrape := range run.Scrapes {
				samples, err := scrape.Samples()
				if err != nil {
					t.Fatal(err)
				}
				var texts []string
				for _, s := range samples {
					texts = append(texts, fmt.Sprint(s.Series, " ", s.Value))
				}
				byTime[run.Times[i]] = strings.Join(texts, "; ")
			}
		}
	}
	return byTime
}
