// Package contact remembers what one node has heard from each site, and merges that with what the others have.
// It is kept in memory, and no figure of an answer rests on it.
package contact

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/wire"
)

const (
	// A backlog counts for backlogFor after its producer has told it, and a version for versionFor.
	backlogFor = int64(5 * wire.Minute)
	versionFor = int64(wire.Hour)
	// maxVersions is how many versions are kept for a site.
	maxVersions = 8
)

// Book holds a node's contacts. Its callers name only sites that the inventory has, which bounds its size.
type Book struct {
	now   func() time.Time
	since int64

	mu     sync.Mutex
	sites  map[string]*page
	backup int64
}

// page is one site's part of a [Book].
type page struct {
	wire.SiteContact
	// backlogTold is when the backlog was told, and versions when each was last heard.
	backlogTold int64
	versions    map[string]int64
}

// NewBook returns an empty book that goes by a clock.
func NewBook(now func() time.Time) *Book {
	return &Book{now: now, since: now().UnixMilli(), sites: map[string]*page{}}
}

func (b *Book) edit(site string, change func(p *page, now int64)) {
	now := b.now().UnixMilli()
	b.mu.Lock()
	defer b.mu.Unlock()
	p := b.sites[site]
	if p == nil {
		p = &page{SiteContact: wire.SiteContact{Site: strings.Clone(site)}, versions: map[string]int64{}}
		b.sites[p.Site] = p
	}
	change(p, now)
}

// Heard notes a write for a site.
func (b *Book) Heard(site string) { b.edit(site, func(p *page, now int64) { p.Heard = now }) }

// Refused notes that a request of a site's producer was refused for its token.
func (b *Book) Refused(site, why string) {
	b.edit(site, func(p *page, now int64) { p.Refused, p.Refusal = now, why })
}

// Introduced notes what a producer says of itself.
func (b *Book) Introduced(producer wire.Introduction) {
	b.edit(producer.Site, func(p *page, now int64) {
		if producer.Backlog >= p.Backlog || producer.Name == p.Behind || now-p.backlogTold > backlogFor {
			p.Backlog, p.Behind, p.backlogTold = producer.Backlog, producer.Name, now
		}
		if _, known := p.versions[producer.Version]; !known {
			p.forgetVersions(now)
			if len(p.versions) >= maxVersions {
				return
			}
		}
		p.versions[producer.Version] = now
	})
}

func (p *page) forgetVersions(now int64) {
	maps.DeleteFunc(p.versions, func(_ string, heard int64) bool { return now-heard > versionFor })
}

// BackedUp notes that a backup has been finished.
func (b *Book) BackedUp() {
	now := b.now().UnixMilli()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.backup = now
}

// Report returns the book's contacts, in no order and without their numbers of machines.
func (b *Book) Report() wire.Sites {
	now := b.now().UnixMilli()
	b.mu.Lock()
	defer b.mu.Unlock()
	report := wire.Sites{Since: b.since, Backup: b.backup}
	for _, p := range b.sites {
		p.forgetVersions(now)
		site := p.SiteContact
		if site.Backlog == 0 || now-p.backlogTold > backlogFor {
			site.Backlog, site.Behind = 0, ""
		}
		site.Versions = slices.Collect(maps.Keys(p.versions))
		report.Sites = append(report.Sites, site)
	}
	return report
}

// Merge joins the reports of nodes. The result has the sites for which machines has a number, and no others.
func Merge(reports []wire.Sites, machines map[string]int) wire.Sites {
	all := wire.Sites{Sites: make([]wire.SiteContact, 0, len(machines))}
	place := map[string]int{}
	for i, site := range slices.Sorted(maps.Keys(machines)) {
		place[site], all.Sites = i, append(all.Sites, wire.SiteContact{Site: site, Machines: machines[site]})
	}
	for _, report := range reports {
		if report.Since != 0 && (all.Since == 0 || report.Since < all.Since) {
			all.Since = report.Since
		}
		all.Backup, all.Unheard = max(all.Backup, report.Backup), append(all.Unheard, report.Unheard...)
		for _, site := range report.Sites {
			if i, listed := place[site.Site]; listed {
				add(&all.Sites[i], site)
			}
		}
	}
	return all
}

func add(to *wire.SiteContact, site wire.SiteContact) {
	to.Heard = max(to.Heard, site.Heard)
	if site.Refused > to.Refused {
		to.Refused, to.Refusal = site.Refused, site.Refusal
	}
	if site.Backlog > to.Backlog {
		to.Backlog, to.Behind = site.Backlog, site.Behind
	}
	to.Versions = slices.Compact(slices.Sorted(slices.Values(slices.Concat(to.Versions, site.Versions))))
}
