package spool

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"reflect"
	"regexp"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// At one of its limits, the archive may refuse a machine, a stream, a term or a tail. Nothing then shows that totals lack some
// readings. So the spool tells it their site, metrics and time, as one [wire.Refused], until all of them have a place.

// unplaced is those readings of one source. It has no metrics if there are none.
type unplaced struct {
	from    int64
	metrics []string
}

// toldRefused is the last that the archive may have been told.
type toldRefused struct {
	Site string `json:"site"`
	By   string `json:"by"`
}

// noteLimit takes note of the refusal of a machine's entry. [Config.Unnamed] stands for a new machine that is invalid.
func (d *declarer) noteLimit(entry *client.Machine, refusal *client.Error) {
	if refusal.Code == client.CodeTooLarge || refusal.Code == client.CodeInvalid && len(d.known[entry.Name]) > 0 {
		d.limited[entry.Name] = true
	}
}

// notePlace finds out what a source has that the listing has no place for, since it was refused at a limit.
func (d *declarer) notePlace(source *Source) {
	if source.isAside() || !d.limited[source.Machine] && source.unplaced.metrics == nil {
		return
	}
	var now unplaced
	add := func(from int64, rules []client.Rule) {
		for _, rule := range rules {
			now.from, now.metrics = earliest(now.from, from), append(now.metrics, namesOf(rule))
		}
	}
	own := []client.Rule{{Metric: source.Metric}}
	if source.target != nil {
		own = source.target.Profile
	}
	if len(livesOf(d.known[source.Machine], source.Metric)) == 0 && !d.isDueAfterEnd(source) && !d.isHandedOver(source) {
		add(d.firstSlot(source), own)
	}
	if returned := d.ranAfterEnd(source); returned != 0 {
		add(returned, own)
	}
	if len(source.spells) > 0 && !source.spells[0].isContested() {
		add(source.spells[0].from, own)
	}
	for _, a := range source.owedAdditions() {
		for _, tail := range d.refusedTails[source.Machine] {
			add(a.owed.From, tail.Profile)
		}
	}
	if now.metrics != nil {
		now.metrics = slices.Compact(slices.Sorted(slices.Values(now.metrics)))
	}
	if !reflect.DeepEqual(now, source.unplaced) {
		source.unplaced, d.tellRefusedAt = now, time.Time{}
	}
}

// namesOf returns what stands for the metrics of a rule in a [wire.Refused].
func namesOf(rule client.Rule) string {
	pattern, err := regexp.Compile(rule.Pattern)
	if rule.Metric != "" || err != nil {
		return cmp.Or(rule.Metric, "*")
	}
	prefix, _ := pattern.LiteralPrefix()
	return prefix + "*"
}

// allUnplaced sums up those of all the sources.
func (s *Spool) allUnplaced() wire.Refused {
	all, machines := wire.Refused{Site: s.cfg.Site}, map[string]bool{}
	for _, source := range s.sources {
		if source.unplaced.metrics == nil || source.reach() <= s.horizon {
			continue
		}
		all.Metrics, all.From = append(all.Metrics, source.unplaced.metrics...), earliest(all.From, source.unplaced.from)
		all.Machine, machines[source.Machine] = source.Machine, true
		if all.To = max(all.To, max(source.reach(), source.unplaced.from)+source.step().Milliseconds()); source.isLive() {
			all.To = model.Forever
		}
	}
	if all.Metrics = slices.Compact(slices.Sorted(slices.Values(all.Metrics))); len(all.Metrics) > wire.MaxRefusedMetrics {
		all.Metrics = []string{"*"}
	}
	if len(machines) > 1 {
		all.Machine = ""
	}
	if all.To == model.Forever {
		all.To = 0
	}
	return all
}

// tellRefused tells the archive of a change in those, and every minute while there are any: it may have lost them.
func (s *Spool) tellRefused(ctx context.Context, archive *client.Client) error {
	s.mu.Lock()
	told := s.state.Refused
	if !s.takesRefused || time.Now().Before(s.tellRefusedAt) || !s.tellRefusedAt.IsZero() && told.By == "" {
		s.mu.Unlock()
		return nil
	}
	all := s.allUnplaced()
	if told.By == "" && len(all.Metrics) > 0 {
		told = toldRefused{all.Site, rand.Text()}
		s.state.Refused = told
		_ = s.commit(nil, nil) // the archive must know even if the spool may forget
	}
	s.mu.Unlock()
	moved := told.By != "" && told.Site != all.Site
	if all.By = told.By; moved {
		all = wire.Refused{Site: told.Site, By: told.By}
	}
	if told.By != "" {
		err := s.tell(ctx, archive, client.Declaration{Machines: []client.Machine{}, Refused: &all})
		if _, refused := lastingRefusal(err); err != nil && (!refused || !moved) { // the token may be for the new site alone
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tellRefusedAt = time.Now().Add(time.Minute); moved {
		s.tellRefusedAt = time.Time{}
	}
	if len(all.Metrics) == 0 {
		s.state.Refused = toldRefused{}
	}
	return nil
}

func appendUnplaced(b []byte, u unplaced) []byte {
	return appendTexts(binary.AppendUvarint(appendInts(b, u.from), uint64(len(u.metrics))), u.metrics...)
}

func readUnplaced(r *codec.Reader) unplaced {
	u := unplaced{from: r.Varint()}
	for range r.Int(len(r.B)) {
		u.metrics = append(u.metrics, string(r.Sized()))
	}
	return u
}
