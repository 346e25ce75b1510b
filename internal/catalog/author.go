package catalog

import (
	"errors"
	"maps"
	"net/http"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A write token may backdate the starts, terms and streams of its own sites, within the cluster's span for that. Whatever
// changes the meaning of stored readings stays an administrator's. See journal/a-sites-own-past.md.

// Author is who makes a declaration. The zero value is the operator of a cluster without tokens, or a node.
type Author struct {
	// Token is the name of the author's token.
	Token string
	// Sites has the sites of a write token. An administrator has none.
	Sites []string
}

func (a *Author) isAdmin() bool { return a.Sites == nil }

// SetAuthor says who makes the next declarations.
func (d *Draft) SetAuthor(author Author) { d.author = author }

// CheckWriterMayBackdate refuses the backdated declarations that no write token may make, whatever their machines.
func (s *Catalog) CheckWriterMayBackdate(d *wire.Declaration) error {
	isRestore := d.Restore != nil || len(d.Restored)+len(d.RestoredFrom)+len(d.Confirmed)+len(d.NoRestoreOf) > 0
	switch {
	case s.cluster.Features < wire.DatedFeatures:
		return forbiddenf("backdating needs an administrator's token until every node has a newer lacuna; finish the upgrade")
	case isRestore:
		return forbiddenf("what a restore says of the past needs an administrator's token")
	case d.Refused != nil && d.Refused.By == "":
		return forbiddenf(`"refused" without "by" needs an administrator's token`)
	}
	return nil
}

// needAdmin refuses a change to what is stored, unless an administrator backdates it. The argument says what the change would do.
func (e *entry) needAdmin(change string) *wire.Error {
	switch {
	case e.amends:
		return nil
	case e.backdate:
		return forbiddenf("%s; that needs an administrator's token", change)
	}
	return backdatedf(`%s; an administrator may send "backdate": true`, change)
}

// checkDated refuses to let a write token open past time to readings, if that time is another site's, too long ago, or that
// of a machine which may be a double.
func (d *Draft) checkDated(changed map[string][]*Machine) error {
	const remedy = `declare that time as "waiting", for an administrator to admit`
	span := d.base.cluster.BackdatingSpan()
	for _, name := range slices.Sorted(maps.Keys(changed)) {
		for _, l := range d.lateSources(changed[name]) {
			from := l.opened.From
			switch {
			case l.opened.Empty():
			case !slices.Contains(d.author.Sites, l.Machine.Site):
				return forbiddenf("machine %q was at site %q at %s, whose past this token may not change; %s", name, l.Machine.Site, spell(from), remedy)
			case l.Machine.Label(wire.MaybeDouble) != "":
				return forbiddenf("machine %q may be a double, so only an administrator may give it a past; %s", name, remedy)
			case (span == 0 || from < model.Floor(d.now-span, l.Period)) && !d.base.lostSinceBackup(from, l.Period):
				return forbiddenf("machine %q: %s is further back than a write token may date, which is %v; %s",
					name, spell(from), wire.Duration(span), remedy)
			}
		}
	}
	return nil
}

// RefuseToWriter makes a 403 of an error, which may be nil, that only an administrator can overrule. Producers then let their readings wait.
func RefuseToWriter(err error) error {
	if refusal, ok := errors.AsType[*wire.Error](err); ok {
		return forbiddenf("%s", refusal.Message)
	}
	return err
}

func forbiddenf(format string, args ...any) *wire.Error {
	return wire.Errorf(http.StatusForbidden, wire.CodeForbidden, format, args...)
}
