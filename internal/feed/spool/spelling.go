package spool

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/naming"
	"github.com/lacuna-archive/lacuna/model"
)

// checkSpellings takes out of the copies the new sources whose machines the site may have under another spelling. They
// get that name if the relay has been told so. Otherwise they wait, and [Config.Unnamed] stands for them.
func (d *declarer) checkSpellings(ctx context.Context) error {
	if d.cfg.Names == nil {
		return nil
	}
	var fresh []Source
	begins := int64(model.Forever)
	for i := range d.copies {
		s := &d.copies[i]
		stated := slices.Contains(slices.Collect(maps.Values(d.cfg.Names.Names)), s.local)
		if len(livesOf(d.known[s.Machine], s.Metric)) == 0 && s.Machine == s.local && s.local != d.cfg.Unnamed && !stated {
			fresh, begins = append(slices.Grow(fresh, len(d.copies)-i), *s), min(begins, d.firstSlot(s))
		}
	}
	alike, err := d.listAlike(ctx, fresh)
	if err != nil {
		return err
	}
	alike = slices.DeleteFunc(alike, func(m client.Machine) bool { return m.End != nil && *m.End <= begins })
	site, names := naming.NewSite(*d.cfg.Names, alike), map[uint64]string{}
	fresh = slices.DeleteFunc(fresh, func(s Source) bool {
		name, clash := site.Resolve(s.local, s.Metric)
		if clash != nil {
			d.warnRefused.Do(func() { d.cfg.Log.Error("a machine's readings stay in the spool", "error", clash) })
		}
		if name != s.Machine {
			names[s.id] = name
		}
		return name == s.Machine
	})
	d.copies = slices.DeleteFunc(d.copies, func(s Source) bool { _, settled := names[s.id]; return settled })
	d.change(fresh, func(s *Source) {
		if s.refused = names[s.id] == ""; s.refused {
			s.retry = time.Now().Add(retryAfter)
			d.standIn(s)
		} else {
			s.Machine, d.renamed[s.local] = names[s.id], names[s.id]
		}
	})
	return nil
}

// listAlike returns the site's machines whose names begin as those of some sources do, which all other spellings do.
func (d *declarer) listAlike(ctx context.Context, sources []Source) (alike []client.Machine, _ error) {
	var patterns []string
	for i := range sources {
		name := sources[i].local
		if strings.Count(name, ":") > 1 { // IPv6
			patterns = append(patterns, ".*:.*:.*")
		} else {
			patterns = append(patterns, regexp.QuoteMeta(name[:strings.IndexAny(name+".", ".:")])+"([.:].*)?")
		}
	}
	for some := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(patterns))), 64) {
		found, err := d.listTerms(ctx, fmt.Sprintf("{site=%q,machine=~%q}", d.cfg.Site, "(?i)"+strings.Join(some, "|")))
		if err != nil {
			return nil, err
		}
		for _, name := range slices.Sorted(maps.Keys(found)) {
			alike = append(alike, found[name]...)
		}
	}
	return alike, nil
}
