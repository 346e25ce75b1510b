package spool_test

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// recovery is a spool whose archive is lost some readings after its backup. The site is the archive that answers.
type recovery struct {
	site
	*feedtest.Forwarder
	cfg spool.Config
	// writeToken says that the spool may date none of the past, and producer is its client.
	writeToken bool
	producer   *client.Client
	// link is the producer's. If it refuses all backdating, as nodes do before their upgrade, lost terms wait for their file.
	link   feedtest.Link
	origin int64
	file   *bytes.Buffer
}

// newRecovery has the first two slots saved and backed up.
func newRecovery(t *testing.T, ownMachine, writeToken bool) *recovery {
	r := &recovery{cfg: config(t.TempDir(), ownMachine), writeToken: writeToken}
	r.origin = model.Floor(time.Now().UnixMilli(), period) - 40*period
	r.found(t)
	r.amend(client.Machine{Site: "ayr", Start: &r.origin, Streams: map[string]client.Stream{"jobs": {Period: period, Hold: period}}})
	r.Forwarder = feedtest.Forward(t, r.cfg, r.producer)
	r.saves(0, 1)
	r.file = r.backUp()
	return r
}

// found begins an archive.
func (r *recovery) found(t *testing.T) {
	option, config := nodetest.Secured(t)
	cluster := nodetest.Start(t, 3, option)
	config.URLs = cluster.URLs()
	connect := func() *client.Client {
		c, err := client.New(config)
		r.must(err)
		t.Cleanup(c.Close)
		return c
	}
	r.site = site{T: t, cluster: cluster}
	r.archive = connect()
	if r.writeToken {
		var err error
		config.Token, err = r.archive.CreateToken(t.Context(), client.Token{Name: "ayr", Role: "write", Sites: []string{"ayr"}})
		r.must(err)
		feedtest.ForbidBackdating(t, r.archive)
	}
	r.link.Via = client.NewTransport(config.TLS)
	config.TLS, config.Transport = nil, &r.link
	r.producer = connect()
}

func (r *recovery) must(err error) {
	if err != nil {
		r.Helper()
		r.Fatal(err)
	}
}

func (r *recovery) at(slot int64) *int64 { return new(r.origin + slot*period) }

// saves has the readings of some slots saved.
func (r *recovery) saves(slots ...int64) {
	for _, slot := range slots {
		r.take(r.Forwarder, "n1", *r.at(slot))
	}
	r.Drained()
}

func (r *recovery) amend(entry client.Machine) {
	r.Helper()
	entry.Name = "n1"
	_, err := r.archive.Declare(r.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{entry}})
	r.must(err)
}

func (r *recovery) terms() []client.Machine {
	listing, err := r.archive.Machines(r.Context(), client.MatchMachines("n1"))
	r.must(err)
	return listing.Machines
}

// relists restarts the spool, which lists its machine before it sends anything.
func (r *recovery) relists(slots ...int64) {
	r.Stop()
	r.Forwarder = feedtest.Forward(r, r.cfg, r.producer)
	r.saves(slots...)
}

func (r *recovery) copySpool() {
	r.Stop()
	original := r.cfg.Dir
	r.cfg.Dir, r.cfg.Replaces = r.TempDir(), true
	r.must(os.CopyFS(r.cfg.Dir, os.DirFS(original)))
}

// cutOff leaves the reading of a slot in the spool, which is stopped.
func (r *recovery) cutOff(slot int64) {
	r.Stop()
	var link feedtest.Link
	link.Down.Store(true)
	r.Forwarder = feedtest.Forward(r, r.cfg, link.Client(r, r.cluster.URLs()))
	r.take(r.Forwarder, "n1", *r.at(slot))
	r.Stop()
}

// expectUnder waits until a slot has some readings and holes among the machines with a value of the label gpu.
func (r *recovery) expectUnder(gpu string, slot, stored, missing int64) {
	r.Helper()
	waittest.Eventually(r, fmt.Sprintf("%d stored and %d missing under %q", stored, missing, gpu), func() bool {
		held, err := r.archive.Readings(r.Context(), client.Selection{
			Metric: "jobs", Match: fmt.Sprintf("{gpu=%q}", gpu), From: *r.at(slot), To: *r.at(slot + 1),
		})
		var has, lacks int64
		for i := 0; err == nil && i < len(held.Sources); i++ {
			has, lacks = has+held.Sources[i].Stored, lacks+held.Sources[i].Missing
		}
		return err == nil && has == stored && lacks == missing
	})
}

// admit takes in the readings that wait before the latest term.
func (r *recovery) admit() {
	terms := r.terms()
	latest := terms[len(terms)-1]
	r.amend(client.Machine{Term: latest.Term, Since: latest.Streams["jobs"].Waiting})
}

// applyLostTerms makes the declaration that the spool has left for an administrator.
func (r *recovery) applyLostTerms() {
	var text []byte
	waittest.Eventually(r, "the file of lost terms", func() bool {
		text, _ = os.ReadFile(filepath.Join(r.cfg.Dir, spool.LostTermsFile))
		return len(text) > 0
	})
	var declaration client.Declaration
	r.must(json.Unmarshal(text, &declaration))
	declaration.Backdate = true
	_, err := r.archive.Declare(r.Context(), declaration)
	r.must(err)
}

// lose restores the backup, if there is one, into another archive, and starts the spool there.
func (r *recovery) lose(meanwhile ...func()) {
	r.Stop()
	lost := feedtest.ArchiveID(r, r.archive)
	if r.found(r.T); r.file != nil {
		r.restore(r.file)
	} else {
		feedtest.NoRestore(r, r.archive, lost)
	}
	for _, happen := range meanwhile {
		happen()
	}
	r.Forwarder = feedtest.Forward(r, r.cfg, r.producer)
}

// await waits for a picture of the first slots: a reading is x, and the others are blank.
func (r *recovery) await(want string) {
	r.Helper()
	waittest.Eventually(r, "the readings "+want, func() bool {
		got := bytes.Repeat([]byte{' '}, len(want))
		held, err := r.archive.Readings(r.Context(), client.Selection{
			Metric: "jobs", Match: client.MatchMachines("n1"), From: r.origin, To: *r.at(int64(len(want))),
		})
		for i := 0; err == nil && i < len(held.Sources); i++ {
			for _, run := range held.Sources[i].Runs {
				for _, t := range run.Times {
					got[(t-r.origin)/period] = 'x'
				}
			}
		}
		return string(got) == want
	})
}

// shapeOf returns what decides how the terms' readings count.
func shapeOf(terms []client.Machine) (shape []any) {
	for _, m := range terms {
		jobs := m.Streams["jobs"]
		shape = append(shape, m.Term, m.Site, m.Labels, *cmp.Or(m.Since, new(int64)), *cmp.Or(m.End, new(int64)), jobs.Period, jobs.Hold)
	}
	return shape
}

func (r *recovery) expectTerms(want []client.Machine) {
	r.Helper()
	if got := shapeOf(r.terms()); !reflect.DeepEqual(got, shapeOf(want)) {
		r.Errorf("the terms are\n%v, want\n%v", got, shapeOf(want))
	}
}

var longHold = map[string]client.Stream{"jobs": {Hold: 3 * period}}

var recoveries = map[string]func(*recovery){
	"readings and pauses come again": func(r *recovery) {
		r.must(r.Update(func(tx *spool.Tx) {
			source, _ := tx.Source("n1", "jobs", period)
			tx.Pause(source, *r.at(4))
		}))
		r.saves(4, 5)
		r.lose()
		r.await("xx  xx")
		feedtest.Expect(r, r.archive, "n1", "jobs", r.origin, period, "00..00?")
	},
	"a copy sends them if it has seen the archive that had them": func(r *recovery) {
		r.saves(2, 3)
		r.copySpool()
		r.relists(4)
		waittest.Eventually(r, "the review", r.TrustsKept)
		r.lose()
		r.await("xxxxx")
	},
	"a copy that may have missed a retraction does not": func(r *recovery) {
		r.saves(2, 3)
		r.copySpool()
		r.lose()
		r.saves(4)
		waittest.Eventually(r, "the audit", r.Audit())
		r.await("xx  x")
	},
	"a machine that has only a hole comes again, also after a restart": func(r *recovery) {
		r.must(r.Update(func(tx *spool.Tx) {
			source, _ := tx.Source("n2", "jobs", period)
			tx.Restart(source, *r.at(2))
		}))
		isListed := func() bool { return feedtest.Held(r, r.archive, "n2", "jobs", r.origin, r.origin+1) != nil }
		waittest.Eventually(r, "its declaration", func() (declared bool) {
			r.Each(func(machine string, source *spool.Source) {
				declared = declared || machine == "n2" && source.Start != 0
			})
			return declared
		})
		r.lose()
		waittest.Eventually(r, "its second declaration", isListed)
	},
	"a late sample retracts a reading that is only kept": func(r *recovery) {
		r.saves(2, 3)
		r.lose()
		r.PutOffAudit()
		r.must(r.Update(func(tx *spool.Tx) {
			source, _ := tx.Source("n1", "jobs", period)
			tx.Inquire(source, *r.at(0), 0, 40)
			tx.Inquire(source, *r.at(2), 0, 50)
		}))
		waittest.Eventually(r, "an answer", func() bool { r.PutOffAudit(); return r.Inquiries() < 2 })
		waittest.Eventually(r, "the retraction", func() bool { r.Audit(); return len(r.terms()[0].Retracted) > 0 })
	},
	"a stream from before the backup holds up no later term": func(r *recovery) {
		r.amend(client.Machine{Streams: map[string]client.Stream{"imported": {Period: period, Start: r.at(-8)}}})
		slot := (time.Now().UnixMilli()-r.origin)/period + 2
		r.amend(client.Machine{Term: 2, Since: r.at(slot), Labels: map[string]string{"gpu": "l4"}})
		r.saves(slot)
		waittest.Eventually(r, "the term", func() bool { return time.Now().UnixMilli() > *r.at(slot + 1) })
		r.lose()
		r.expectUnder("l4", slot, 1, 0)
	},
	"one of its own that was taken back stays so": func(r *recovery) {
		wrong := model.Span{From: *r.at(0), To: *r.at(1)}
		hasRetracted := func() (has bool) {
			r.Each(func(_ string, source *spool.Source) { has = source.HasRetracted(wrong) })
			return has
		}
		r.must(r.Update(func(tx *spool.Tx) {
			source, _ := tx.Source("n1", "jobs", period)
			tx.Retract(source, wrong)
		}))
		r.saves(2)
		r.amend(client.Machine{TakeBack: []string{"jobs"}})
		waittest.Eventually(r, "the spool to notice", func() bool { return !hasRetracted() || len(r.terms()[0].Retracted) > 0 })
		if got := r.terms()[0].Retracted; len(got) > 0 {
			r.Errorf("got %v", got)
		}
	},
	"an administrator's retraction goes first": func(r *recovery) {
		r.saves(2, 3)
		wrong := map[string][]client.Span{"jobs": {{From: *r.at(2), To: *r.at(3)}}}
		r.amend(client.Machine{Retracted: wrong})
		r.relists(4)
		r.lose()
		waittest.Eventually(r, "the readings", func() bool {
			return feedtest.Held(r, r.archive, "n1", "jobs", *r.at(3), *r.at(5)).Stored == 2
		})
		if got := r.terms()[0].Retracted; !reflect.DeepEqual(got, wrong) {
			r.Errorf("got %v", got)
		}
	},
	"one that was taken back stays so": func(r *recovery) {
		r.amend(client.Machine{Retracted: map[string][]client.Span{"jobs": {{From: *r.at(0), To: *r.at(1)}}}})
		r.relists(2)
		r.amend(client.Machine{TakeBack: []string{"jobs"}})
		r.relists(3)
		if got := r.terms()[0].Retracted; len(got) > 0 {
			r.Errorf("got %v", got)
		}
	},
	"an administrator's terms go first, or else their readings wait": func(r *recovery) {
		r.saves(2)
		r.amend(client.Machine{Term: 2, Since: r.at(3), Streams: longHold, Labels: map[string]string{"gpu": "l4"}})
		r.amend(client.Machine{Term: 3, Since: new(r.origin + 7*model.Day), Labels: map[string]string{"gpu": "none"}})
		r.saves(3, 4)
		want := r.terms()
		r.lose()
		if r.writeToken {
			r.await("xxx  ")
			// It may neither backdate a term nor plan one.
			want = want[:2]
			want[1].End = nil
			r.expectUnder("l4", 3, 0, 1)
			r.admit()
		}
		r.await("xxxxx")
		r.expectTerms(want)
	},
	"terms that are too old to date wait under their own labels": func(r *recovery) {
		r.amend(client.Machine{Term: 2, Since: r.at(2), Labels: map[string]string{"gpu": "a100"}})
		r.amend(client.Machine{Term: 3, Since: r.at(4), Labels: map[string]string{"gpu": "l4"}})
		r.relists(2, 3)
		r.cutOff(4)
		want := r.terms()
		r.lose()
		r.expectUnder("l4", 4, 0, 1)
		r.expectUnder("a100", 3, 0, 1)
		r.expectUnder("", 3, 0, 0)
		r.must(r.archive.SetBackdating(r.Context(), client.Day))
		r.await("xxxxx")
		r.expectTerms(want)
	},
	"a backlog never counts under the labels of another term": func(r *recovery) {
		r.link.RefusesBackdating.Store(true)
		r.amend(client.Machine{Term: 2, Since: r.at(2), Labels: map[string]string{"gpu": "a100"}})
		r.amend(client.Machine{Term: 3, Since: r.at(3), Labels: map[string]string{"gpu": "l4"}})
		r.relists()
		r.saves(2)
		r.cutOff(3)
		r.lose()
		r.expectUnder("l4", 3, 0, 1)
		r.expectUnder("a100", 2, 0, 1)
		r.expectUnder("", 2, 0, 1)
		r.applyLostTerms()
		r.expectUnder("l4", 3, 1, 0)
		r.expectUnder("a100", 2, 1, 0)
		r.expectUnder("l4", 2, 0, 0)
		r.expectUnder("", 2, 0, 0)
	},
	"unsaved readings of a term that is over wait for it, also over a restart": func(r *recovery) {
		r.link.RefusesBackdating.Store(true)
		r.amend(client.Machine{Term: 2, Since: r.at(2), Labels: map[string]string{"gpu": "a100"}})
		r.amend(client.Machine{Term: 3, Since: r.at(4), Labels: map[string]string{"gpu": "l4"}})
		r.relists(2)
		r.cutOff(3)
		want := r.terms()
		r.lose()
		r.take(r.Forwarder, "n1", *r.at(4))
		r.expectUnder("a100", 3, 0, 1)
		r.expectUnder("l4", 4, 0, 1)
		r.Stop()
		r.Forwarder = feedtest.Forward(r, r.cfg, r.producer)
		r.applyLostTerms()
		r.await("xxxxx")
		r.expectTerms(want)
		r.expectUnder("a100", 3, 1, 0)
		r.expectUnder("a100", 4, 0, 0)
	},
	"a spool of an earlier release waits to be told an administrator's labels": func(r *recovery) {
		change := client.Machine{Term: 2, Since: r.at(2), Labels: map[string]string{"gpu": "l4"}}
		r.amend(change)
		r.relists(2)
		r.cutOff(3)
		downgrade(r.T, r.cfg, r.terms()[1])
		r.lose()
		r.expectUnder("", 3, 0, 2) // the machine and its stand-in
		r.amend(change)
		r.expectUnder("l4", 3, 1, 0)
		r.expectUnder("", 3, 0, 0)
	},
	"a spool of an earlier release recalls its term": func(r *recovery) {
		r.cfg.Labels = map[string]string{"gpu": "l4"}
		r.amend(client.Machine{Term: 2, Since: r.at(2), Labels: r.cfg.Labels, Streams: longHold})
		r.relists(2)
		r.cutOff(3)
		want := r.terms()
		downgrade(r.T, r.cfg, want[1])
		if r.lose(); r.writeToken {
			r.expectUnder("l4", 3, 0, 1)
			r.admit()
		}
		r.await("xxxx")
		r.expectTerms(want)
	},
	"an upgrade alone is no reason to wait": func(r *recovery) {
		r.Stop()
		downgrade(r.T, r.cfg, r.terms()[0])
		r.relists(2)
	},
	"a machine that no backup has comes again, with a term that is planned": func(r *recovery) {
		r.amend(client.Machine{Term: 2, Since: r.at(2), Streams: longHold})
		r.amend(client.Machine{Term: 3, Since: new(r.origin + 7*model.Day), Labels: map[string]string{"gpu": "l4"}})
		r.saves(2, 3)
		want := r.terms()
		r.file = nil
		r.lose()
		if !r.writeToken {
			r.await("xxxx")
			r.expectTerms(want)
			return
		}
		waittest.Eventually(r, "word that readings wait", func() bool {
			return len(r.terms()) == 2 && r.terms()[0].Streams["jobs"].Waiting != nil
		})
		r.amend(client.Machine{Streams: map[string]client.Stream{"jobs": {History: r.at(0)}}})
		r.await("xxxx")
		want[1].End = nil
		r.expectTerms(want[:2])
	},
	"any token gives back a term that began after the backup": func(r *recovery) {
		r.origin = model.Ceil(time.Now().UnixMilli(), period) + period
		r.amend(client.Machine{Term: 2, Since: &r.origin, Streams: longHold})
		r.saves(0, 1)
		want := r.terms()
		waittest.Eventually(r, "the term to begin", func() bool { return time.Now().UnixMilli() > r.origin })
		r.lose()
		r.await("xx")
		r.expectTerms(want)
	},
	"a full spool keeps the newest": func(r *recovery) {
		r.cfg.Limit = 1024
		r.relists(2)
		for slot := range int64(37) {
			r.saves(3 + slot)
		}
		r.lose()
		waittest.Eventually(r, "the newest readings", func() bool {
			return feedtest.Held(r, r.archive, "n1", "jobs", *r.at(30), *r.at(40)).Stored == 10
		})
		if held := feedtest.Held(r, r.archive, "n1", "jobs", *r.at(2), *r.at(10)); held.Stored != 0 || held.AtLeast != 8 {
			r.Errorf("got %+v", held)
		}
	},
}

func TestASpoolSendsAgainWhatAnArchiveHasLost(t *testing.T) {
	t.Parallel()
	bothTokens := []string{
		"an administrator's terms go first, or else their readings wait",
		"a machine that no backup has comes again, with a term that is planned",
		"a spool of an earlier release recalls its term",
		"a spool of an earlier release waits to be told an administrator's labels",
	}
	run := func(name string, story func(*recovery), writeToken bool) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			story(newRecovery(t, true, writeToken))
		})
	}
	for name, story := range recoveries {
		if run(name, story, true); slices.Contains(bothTokens, name) {
			run(name+", with an administrator's token", story, false)
		}
	}
}

// forgetful is the link to an archive that may lose what it acknowledges, without any sign.
type forgetful struct {
	next  http.RoundTripper
	loses atomic.Bool
	// askedFrom is the beginning of the last question about readings, and receipt that of the last write.
	askedFrom, receipt atomic.Value
}

func (f *forgetful) RoundTrip(r *http.Request) (*http.Response, error) {
	switch r.URL.Path {
	case "/v1/readings":
		f.askedFrom.Store(r.URL.Query().Get("from"))
	case "/v1/write":
		if f.receipt.Store(r.Header.Get(wire.ReceiptHeader)); f.loses.Load() {
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"saved": 1}`))}, nil
		}
	}
	return cmp.Or(f.next, http.DefaultTransport).RoundTrip(r)
}

func (f *forgetful) client(s site) *client.Client {
	c, err := client.New(client.Config{URLs: s.cluster.URLs(), Transport: f})
	if err != nil {
		s.Fatal(err)
	}
	s.Cleanup(c.Close)
	return c
}

func TestARoutineAuditAsksAboutLittleAndFindsWhatWasLost(t *testing.T) {
	t.Parallel()
	s, link := newSite(t), new(forgetful)
	r := &recovery{site: s, origin: s.began - 8*period}
	r.Forwarder = feedtest.Forward(t, config(t.TempDir(), false), link.client(s))
	audit := func() { waittest.Eventually(t, "the audit", r.Audit()) }
	for slot := range int64(3) {
		r.saves(slot)
	}
	audit() // which may be that of the start, begun before the last of those writes
	audit()
	r.saves(3)
	if audit(); link.askedFrom.Load() != fmt.Sprint(*r.at(2)) {
		t.Errorf("it asked from %v, and its last audit ended at %d", link.askedFrom.Load(), *r.at(2))
	}
	link.loses.Store(true)
	r.saves(4)
	link.loses.Store(false)
	r.saves(5)
	r.await("xxxx x")
	audit()
	r.await("xxxxxx")
}

func TestNodesThatRebootOnOldDisksAreAuditedSoon(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		cluster := nodetest.StartInMemory(t, 3)
		s, link := site{T: t, cluster: cluster, archive: cluster.Client()}, &forgetful{next: cluster.Transport}
		r := &recovery{site: s, origin: model.Floor(time.Now().UnixMilli(), period) - 8*period}
		r.Forwarder = feedtest.Forward(t, config(t.TempDir(), false), link.client(s))
		r.saves(0)
		waittest.Eventually(t, "the audit", r.Audit())
		link.loses.Store(true)
		r.saves(1)
		link.loses.Store(false)
		for i := range 3 {
			cluster.Reboot(i)
		}
		for i := range 3 {
			cluster.Start(i)
		}
		cluster.WaitReady()
		r.saves(2)
		time.Sleep(12*period*time.Millisecond + 2*time.Second)
		if held := feedtest.Held(t, s.archive, "n1", "jobs", *r.at(0), *r.at(3)); held.Stored != 3 {
			t.Errorf("the archive has %+v", held)
		}
	})
}

func TestWhatAResetHasDroppedIsNotSentAgain(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		cluster := nodetest.StartInMemory(t, 3)
		s, link := site{T: t, cluster: cluster, archive: cluster.Client()}, &forgetful{next: cluster.Transport}
		r := &recovery{site: s, origin: model.Floor(time.Now().UnixMilli(), period) - 8*period}
		r.Forwarder = feedtest.Forward(t, config(t.TempDir(), false), link.client(s))
		r.saves(0)
		link.loses.Store(true)
		r.saves(1)
		link.loses.Store(false)
		r.saves(2)
		ahead := (time.Now().UnixMilli()-r.origin)/period + 18 // near enough to be kept
		r.saves(ahead, ahead+200)
		r.must(s.archive.ResetMachine(t.Context(), "n1"))
		if time.Now().UnixMilli() >= *r.at(ahead) {
			t.Fatal("the reading was no longer ahead at the reset")
		}
		waittest.Eventually(t, "its time to pass", func() bool { return time.Now().UnixMilli() > *r.at(ahead + 1) })
		waittest.Eventually(t, "the audit", r.Audit())
		r.await("xxx" + strings.Repeat(" ", int(ahead)))
	})
}

func TestASpoolKeepsItsReceipt(t *testing.T) {
	t.Parallel()
	s, link, cfg := newSite(t), new(forgetful), config(t.TempDir(), false)
	r := &recovery{site: s, origin: s.began - 8*period}
	first := link.client(s)
	r.Forwarder = feedtest.Forward(t, cfg, first)
	r.saves(0)
	r.Stop()
	link.loses.Store(true) // which gives no other
	r.Forwarder = feedtest.Forward(t, cfg, link.client(s))
	if r.saves(1); first.Receipt() == "" || link.receipt.Load() != string(first.Receipt()) {
		t.Errorf("it sent %q, and had got %q", link.receipt.Load(), first.Receipt())
	}
}
