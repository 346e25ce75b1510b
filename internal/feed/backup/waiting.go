package backup

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
)

// dropRetracted takes out the tails that a listing has. A gap that begins where readings wait looks the same, but no listing
// has it. It stays as a plain tail, or a restore would take its time for a pause.
func dropRetracted(s *client.SourceReadings, l life) {
	for i, t := range s.Tails {
		lies := func(run client.StoredRun) bool { return run.Times[0] < t.To }
		if t.Retracted() && t.From < l.admitted && l.admitted <= t.To && !slices.ContainsFunc(s.Runs, lies) {
			s.Tails[i].Epoch = t.From
		}
	}
	s.Tails = slices.DeleteFunc(s.Tails, client.Tail.Retracted)
}

// doubtHiddenWaits has readings wait between a machine's terms wherever the backup cannot tell that none do. Without
// [Header.Waiting], a term that lists the readings which wait before the start does not list its own. An archive that
// has a later state of the machine knows better.
func (r *restorer) doubtHiddenWaits(m terms, homes []string) {
	if _, later := r.hasLaterState(); r.header.Waiting || len(homes) > 0 && later {
		return
	}
	ends := map[string]int64{}
	for i := range m {
		for metric, s := range m[i].Streams {
			l, _ := lifeOf(&m[i], s)
			if end, later := ends[metric]; later && end < l.seam && s.Waiting != nil && *s.Waiting < *cmp.Or(s.History, s.Start, m[i].Start) {
				s.Waiting = &end
				m[i].Streams[metric] = s
			}
			ends[metric] = l.end
		}
	}
}
