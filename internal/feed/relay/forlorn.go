package relay

import "time"

// A scrape that is not whole may wait for a queue that is behind. Its sender must then be held back when room runs out, and
// nothing is lost. Or it never will be whole, as behind a filter, and to hold its sender back would only stop the others.
// Such a gathering is forlorn, and is set aside before its hour is over. See journal/one-record-one-clock.md.

const (
	// No queue that is behind stays silent for longestStall while the relay takes requests. usualStall is Prometheus's
	// timeout and its pause after that. It is enough for an exporter that has never given a series which is stored.
	longestStall, usualStall = 5 * time.Minute, 36 * time.Second
)

// standing is what an exporter's scrapes have shown so far.
type standing struct {
	// isWanted says that it has given a series that is stored.
	isWanted bool
	// isShort says that a scrape was forlorn while many of its latest were not whole, and that some have been open ever since.
	isShort bool
}

func (r *Relay) noteSound(address string, t int64) { r.soundTo[address] = max(r.soundTo[address], t) }

// noteSoundScrape notes that a scrape of the gathering is whole.
func (a *assembly) noteSoundScrape() {
	a.of.wholeTo = max(a.of.wholeTo, a.time)
	a.of.isShort = a.of.isShort && a.of.scrapesOpenIn(0, a.time) > 0
	a.noteSound(a.of.address, a.time)
}

// scrapesOpenIn counts the open gatherings with reports, from one time up to another.
func (of *instance) scrapesOpenIn(from, to int64) (n int64) {
	for _, g := range of.openIn(from, to) {
		n += one(len(g.reports) > 0)
	}
	return n
}

func (r *Relay) isForlorn(g *gathering, now int64, isCramped bool) bool {
	patience := longestStall.Milliseconds() + r.Series.LongestEndsAfter()
	switch {
	case g.of.isShort:
		patience = 0
	case isCramped && !g.of.isWanted:
		patience = usualStall.Milliseconds()
	}
	// If nothing else of its sender counts, that had better keep the samples until a flag is given.
	isHeldBack := g.of.isWanted && !g.of.isShort && r.soundTo[g.of.address] <= g.time
	return !isHeldBack && r.clock.hasLeft(g.awaited(), now, max(patience, r.settling()))
}

// evictForlorn frees a quarter of the room, if it can, and has exporters that are not wanted keep to half the least. It takes
// gatherings by time, and returns the weight of those that stay.
func (r *Relay) evictForlorn(all []*gathering, now int64) (total int64) {
	var unwanted int64
	for _, g := range all {
		weight := g.weight()
		total, unwanted = total+weight, unwanted+weight*one(!g.of.isWanted)
	}
	for _, wanted := range []bool{false, true} {
		for _, g := range all {
			isCramped := total > r.room()*3/4
			if g.of.isWanted != wanted || !isCramped && (wanted || unwanted <= r.leastRoom/2) || !r.isForlorn(g, now, isCramped) {
				continue
			}
			g.evicted, g.of.isShort = true, g.of.isShort || g.time > g.of.wholeTo || g.of.scrapesOpenIn(g.of.wholeTo-maxClosed*g.interval, g.of.wholeTo) > maxClosed/4
			total, unwanted = total-g.weight(), unwanted-g.weight()
		}
	}
	return total
}
