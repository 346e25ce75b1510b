package relay

import (
	"cmp"
	"fmt"
	"slices"
)

// Waiting samples get half the spool's size. Beyond that, those go first that no flag could make a reading of, so a dead
// exporter never stops its sender. The others are never dropped: the sender must keep what would join them.

// load is the size of what waits.
type load struct{ bytes, samples int64 }

func (l *load) add(b *book, sign int64) {
	for _, p := range b.pages {
		l.bytes, l.samples = l.bytes+sign*p.bytes, l.samples+sign*p.samples
	}
}

func (r *Relay) excess() int64 { return r.load.bytes - r.Spool.Limit()/2 }

// mendAfter returns the flag for which the samples after some time wait, if they do.
func (b *book) mendAfter(t int64) string {
	for i := len(b.pages) - 1; i >= 0 && b.pages[i].last > t; i-- {
		if p := &b.pages[i]; p.mendAt > t {
			return p.mend
		}
	}
	return ""
}

// isFutile tells whether no flag would have a page's samples stored, and what they lack has had its time to come.
func (r *request) isFutile(rule *Rule, p *page) bool {
	isRelayed := rule.Name != ""
	return !isRelayed || p.wake == 0 && p.mend == "" && distance(r.now, p.arrived) > max(keepCount.Milliseconds(), int64(rule.EndsAfter))
}

// dropFutilePages drops the oldest of them while too much waits.
func (r *request) dropFutilePages() {
	excess := r.excess()
	if excess <= 0 {
		return
	}
	type held struct {
		key
		page
	}
	var all []held
	for k, b := range r.books {
		for i := range b.pages {
			if r.isFutile(k.rule, &b.pages[i]) {
				all = append(all, held{k, b.pages[i]})
			}
		}
	}
	slices.SortFunc(all, func(a, b held) int { return cmp.Compare(a.last, b.last) })
	excess += r.Spool.Limit() / 8 // so that this is seldom
	for _, h := range all {
		if excess <= 0 {
			break
		}
		b := r.book(h.key)
		b.pages = slices.DeleteFunc(b.pages, func(p page) bool { return p.first == h.first })
		r.tx.SetNote(noteID(pageNote, h.name(), h.first), nil)
		excess -= h.bytes
		for range h.samples {
			r.refuse("waiting samples fill half of --spool-size, so the oldest that no flag could have stored are dropped, and stay a hole")
		}
	}
}

// checkRoom returns an error if too much waits, and the request has samples for a source that waits for a flag.
func (r *request) checkRoom() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.excess() <= 0 {
		return nil
	}
	for _, d := range r.deliveries {
		if b := r.books[d.key]; b != nil && b.mend != "" && len(d.samples) > 0 {
			return fmt.Errorf("samples that wait for a flag fill half of --spool-size, so %s of %s takes no more: "+
				"see the log for why, and restart the relay with %s, or raise --spool-size", d.rule.As, d.machine, b.mend)
		}
	}
	return nil
}
