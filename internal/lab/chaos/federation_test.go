package chaos

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/api/auth"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/internal/lab/memnet"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
)

// mostNodes counts the one that may join.
const mostNodes = 6

// federation is the whole system: a world's cluster, the machines whose truth is known, what feeds the archive from
// them, and an operator. One goroutine plays a list of actions on it, and looks at the archive in between.
type federation struct {
	*world
	founders int
	// credentials is their folder, if the cluster has tokens. Agents and relays then have their sites' write tokens.
	credentials string
	// backdating is how far back those may date, if the operator has changed that.
	backdating string
	urls       []string
	// nodes has a client for each founder, which tries once.
	nodes []*client.Client
	// faulty is set from a fault of a node until it is healed.
	faulty bool
	// refusedSince is when a quota was first full, if one has been since the last healing.
	refusedSince int64
	// sound is when the cluster last became whole, or was restored.
	sound int64
	// upgrading is set until a cluster that was founded by the release before is known to have the new features on.
	upgrading bool
	// lostExpired is set once a cluster in which days may have expired is lost.
	lostExpired bool
	// keptByAll is the cluster's retention, once that has been shortened.
	keptByAll time.Duration

	machines   []*machine
	byName     map[string]*machine
	feeders    map[string]*feeder
	exporters  map[string]*exporter
	fleet      *fleet
	cloud      *cloud
	histories  map[string]*history
	clones     []*feeder
	running    context.Context
	background sync.WaitGroup

	deeds    []deed
	paces    []paceChange
	mistakes []*mistake
	// healed is when the last healing ended.
	healed int64
	// changed holds the machines that have got another label since the last healing.
	changed map[*machine]bool
	// restored lists the backups that have been loaded since the last healing.
	backups, restored []*backup
	// shelf is the folder that gets nights.
	shelf string
	// nights has all that were made, by their shelf and name.
	nights map[string]*backup
	// snapshot is the last copy of all disks. base is all that is left of a cluster, from its loss until the healing.
	snapshot, base *backup

	questions   []client.Query
	expressions []string
	cells       map[cellKey]cell
	// answered has the last answer to each question, since the archive last lost or dropped anything.
	answered map[string]answered
	// correcting is set while producers may correct the past by themselves, as a new one does that had no link.
	correcting bool
	// twinSeams has the time around each replacement of a spool that has two senders. The new spool retracts a slot there if the
	// other sender's copy comes first, and may learn that only after the healing.
	twinSeams []model.Span
	// checked counts the cells that were held against the truth.
	checked int
	// postponed has the broken promises past which the run can go on. They all fail it at the end, so that none hides another.
	postponed []error
}

func newFederation(folder string) *federation {
	return &federation{
		world: newWorld(1, folder), founders: 3, byName: map[string]*machine{}, feeders: map[string]*feeder{},
		exporters: map[string]*exporter{}, changed: map[*machine]bool{}, cells: map[cellKey]cell{}, histories: map[string]*history{},
		answered: map[string]answered{},
		nights:   map[string]*backup{},
	}
}

// errFailed ends a run by a panic, once its failure is noted.
var errFailed = errors.New("the run has failed")

func (f *federation) fail(all ...error) {
	for i, err := range all {
		if slices.Index(all, err) == i {
			f.failf("%v", err)
		}
	}
	if listing, err := f.command(time.Second, "machines", "--format=json", "--match", `{site=~"ayr|bute|troon"}`); err == nil {
		f.log.note("the whole listing is %s", strings.Join(strings.Fields(listing), ""))
	}
	panic(errFailed)
}

// play runs a list, heals what is left, and compares the answers of warm, restarted and restored nodes.
func (f *federation) play(l list) {
	f.delay = 2 * time.Millisecond
	f.network, f.log.written = memnet.New(f.delay), make(chan struct{})
	var end context.CancelFunc
	f.running, end = context.WithCancel(context.Background())
	defer func() {
		if p := recover(); p != nil && p != errFailed { //nolint:errorlint // it is never wrapped
			panic(p)
		}
	}()
	for _, line := range l {
		f.log.note("%s", line)
		f.perform(line)
	}
	f.perform("heal")
	until := model.Floor(now(), step)
	end()
	for _, p := range f.feeders {
		f.stop(p)
	}
	if f.cloud != nil {
		f.cloud.kill()
	}
	f.background.Wait()
	time.Sleep(2 * time.Second) // for the last writes to be decided
	f.compareNodes(until)
	if len(f.postponed) > 0 {
		f.fail(f.postponed...)
	}
}

func nodeName(i int) string { return fmt.Sprint("n", i+1) }

// found starts an empty cluster, and makes the sites' tokens.
func (f *federation) found() {
	f.hosts, f.urls, f.nodes, f.loser, f.draining, f.undo, f.faulty = nil, nil, nil, nil, nil, nil, true
	peers := map[string]string{}
	for i := range f.founders + 1 {
		h := f.newHost(nodeName(i), i, peers)
		f.hosts = append(f.hosts, h)
		scheme := "http://"
		if f.credentials != "" {
			var err error
			h.cfg.Credentials, err = auth.Load(auth.FolderOf(f.credentials, h.name))
			f.must(err)
			scheme = "https://"
		}
		if i < f.founders && f.upgrading {
			h.features = placement.OldestFeatures
		}
		if i < f.founders {
			peers[h.name], h.inUse, f.urls = h.cfg.PeerListen, true, append(f.urls, scheme+h.cfg.Listen)
			f.nodes = append(f.nodes, f.newClient("users", f.urls[i:], -1))
		}
	}
	f.admin = f.newClient("users", f.urls, 0)
	f.healNodes()
	if f.credentials == "" {
		return
	}
	create := func(name string, sites ...string) {
		token := f.operate("token", "create", name, "--role=write", "--site", strings.Join(sites, ","))
		f.must(os.WriteFile(f.tokenFile(name), []byte(token), 0o600))
	}
	all := slices.Compact(slices.Sorted(maps.Values(sites)))
	for _, site := range all {
		create(site, site)
	}
	create(roaming, all...)
	f.makeCloudToken()
	if f.backdating != "" {
		f.limitBackdating(f.backdating)
	}
}

// limitBackdating shortens the span of write tokens, so that their earlier time waits for the operator.
func (f *federation) limitBackdating(span string) {
	f.backdating = span
	f.operate("token", "backdating", span)
}

func (f *federation) secure() {
	f.credentials = f.newFolder()
	var hosts, nodes []string
	for i := range mostNodes {
		host, _, _ := strings.Cut(address(i, 0), ":")
		hosts, nodes = append(hosts, host), append(nodes, nodeName(i))
	}
	_, err := auth.Init(f.credentials, hosts, nodes...)
	f.must(err)
}

// tokenFile is the administrator's for no site.
func (f *federation) tokenFile(site string) string {
	if site == "" {
		return filepath.Join(f.credentials, auth.AdminTokenFile)
	}
	return filepath.Join(f.credentials, site+".token")
}

// connection returns the flags with which a site's command reaches the archive.
func (f *federation) connection(site string) []string {
	flags := []string{"--url", strings.Join(f.urls, ",")}
	if f.credentials != "" {
		flags = append(flags, "--token-file", f.tokenFile(site))
	}
	return flags
}

func (f *federation) transport(process *memnet.Process) http.RoundTripper {
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	if f.credentials != "" {
		ca, err := os.ReadFile(filepath.Join(f.credentials, auth.CAFile))
		f.must(err)
		config.RootCAs.AppendCertsFromPEM(ca)
	}
	t := client.NewTransport(config)
	t.Proxy, t.DialContext = nil, func(ctx context.Context, _, address string) (net.Conn, error) { return process.Dial(ctx, address) }
	return t
}

// newClient returns an administrator's, on some host.
func (f *federation) newClient(host string, urls []string, patience time.Duration) *client.Client {
	cfg := client.Config{URLs: urls, Patience: patience, Transport: f.transport(f.network.Start(host))}
	if f.credentials != "" {
		token, err := os.ReadFile(f.tokenFile(""))
		f.must(err)
		cfg.Token = strings.TrimSpace(string(token))
	}
	c, err := client.New(cfg)
	f.must(err)
	return c
}

// wait lets time pass, and keeps looking. The operator notices false readings before their time comes.
func (f *federation) wait(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); {
		f.hear()
		f.noteStandIns()
		f.look()
		f.lookAtCloud()
		time.Sleep(min(3*time.Second, time.Until(end)))
		if slices.ContainsFunc(f.mistakes, func(m *mistake) bool { return m.stands && m.From > now() && m.From < now()+noticedAhead }) {
			f.healAll()
		}
	}
}

// readAll learns which readings are saved, and reports whether the cluster has told of all.
func (f *federation) readAll() bool {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	all := true
	for _, metric := range f.metrics() {
		_, err := f.read(ctx, f.admin, metric, "")
		if all = all && err == nil; errors.As(err, new(broken)) {
			f.fail(err)
		}
	}
	return all
}

// healNodes ends the faults of the nodes, and leaves those of the sites.
func (f *federation) healNodes() {
	if !f.faulty && !f.rolledBack { // on old disks, a producer's receipt may stop them at any time
		return
	}
	for _, h := range f.hosts {
		f.setLinks(h, f.hosts, memnet.Link{}, memnet.Link{})
	}
	for _, undo := range f.undo {
		undo()
	}
	if !f.awaitWhole() {
		panic(errFailed)
	}
	f.undo, f.faulty, f.sound = nil, false, now()
	if f.loser != nil && !f.loser.damaged.Load() {
		f.loser = nil
	}
}

// settleWithin is how long producers may take to deliver all that they have, once nothing is in their way.
// With no sign that the archive has lost anything, they look for holes only within searchWithin.
const settleWithin, searchWithin = 5 * time.Minute, 30 * time.Minute

// healAll ends every fault, does what the manual asks of an operator, and demands exactly what was not lost.
func (f *federation) healAll() {
	f.healNodes()
	f.freeQuota()
	if f.cloud != nil {
		f.cloud.setLink(false)
	}
	for _, name := range slices.Sorted(maps.Keys(f.feeders)) {
		p := f.feeders[name]
		f.enlargeSpool(p)
		for _, q := range p.queues() {
			q.stalled.Store(0)
		}
		if f.setLink(p, false); p.machines != nil && !p.isOff() {
			f.mendRelay(p)
			f.start(p)
		}
	}
	for _, e := range f.exporters {
		if e.job != deadJob {
			f.setExporter(e, false)
		}
	}
	for _, s := range f.targets() {
		s.endMoods()
	}
	within := settleWithin
	if f.base != nil {
		if f.recover(); f.base.file == "" {
			within = searchWithin
		}
	}
	f.resetAll()
	f.endClones()
	f.finishHandovers()
	f.endSilentSeries(f.feeders["r1"])
	until := model.Ceil(now(), step) + 2*step
	time.Sleep(time.Duration(until-now()+2000) * time.Millisecond)
	if f.rolledBack && f.lacking() != nil { // only the fleet had a receipt
		f.healNodes()
	}
	if len(f.restored) > 0 {
		f.operate("machines", "vouch", "--yes")
		f.vouchForRetired()
	}
	f.retireRestoredSpares(f.base)
	f.endLostRefusals()
	f.base, f.restored, f.rolledBack = nil, nil, false
	f.awaitNews(within) // before the operator lets anything in
	f.settle(within, until)
	f.eventually(within, f.checkTotals)
	f.healCloud()
	for _, m := range f.machines {
		m.endExcuse(learning, now()+step)
		m.endExcuse(reselected, now()+step)
		m.endExcuse(forgotten, now())
		m.endExcuse(lostTerm, now())
		for i, change := range m.changes {
			if change.To == model.MaxTime {
				m.changes[i].To = max(now(), m.planned)
			}
		}
	}
	for _, p := range f.feeders {
		p.replaced = false
	}
	f.healed = now()
	if clear(f.changed); f.correcting {
		f.correcting = false
		f.corrected()
	}
}

// settle waits for all that was not lost up to some time. Unless the span for backdating has been shortened, no administrator admits
// readings, except to show that a failure is for want of that.
func (f *federation) settle(within time.Duration, until int64) {
	admits, lastResort := f.backdating != "", time.Now().Add(within-time.Minute)
	f.eventually(within, func(ctx context.Context) error {
		f.doubtPauses()
		f.noteStandIns()
		err := f.checkExact(ctx, until)
		if err == nil {
			return nil
		}
		if f.raiseQuotas(); !admits && time.Now().After(lastResort) {
			admits, f.postponed = true, append(f.postponed, breaks("no readings wait for an administrator", "%v", err))
		}
		if admits {
			f.applyLostTerms()
			f.operate("machines", "admit", "--yes")
		}
		return err
	})
}

// applyLostTerms gives back the terms for which spools wait, as their logs ask.
func (f *federation) applyLostTerms() {
	for _, name := range slices.Sorted(maps.Keys(f.feeders)) {
		file := filepath.Join(f.feeders[name].spool, spool.LostTermsFile)
		if _, err := os.Stat(file); err == nil {
			f.operate("machines", "apply", "--backdate", file)
		}
	}
}

// takenInWithin is how long a reading may lie in a substitute before it counts. A spool asks for that at least every 20 s.
const takenInWithin = 25_000

// eventually repeats a check until it passes. Only what is still on its way, or a refusal, may hold that up.
func (f *federation) eventually(within time.Duration, check func(context.Context) error) {
	var asideSince int64
	for deadline := time.Now().Add(within); ; time.Sleep(8 * time.Second) {
		ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
		err := check(ctx)
		cancel()
		var b broken
		switch {
		case err == nil:
			return
		case errors.As(err, &b) && b.promise == allCount && (asideSince == 0 || now() < asideSince+takenInWithin):
			asideSince = cmp.Or(asideSince, now())
			f.log.note("not yet: %v", err)
		case errors.As(err, &b) && b.promise != exactlyTheLost && b.promise != "a change stands" && b.promise != tidyFiles:
			f.fail(err)
		case time.Now().Before(deadline):
			f.log.note("not yet: %v", err)
		case b.promise == "":
			f.fail(breaks("a healed archive answers", "%v", err))
		default:
			f.fail(err)
		}
	}
}

// compareNodes demands the same answers of each node as it is, after a restart of all, and restored from a backup.
func (f *federation) compareNodes(until int64) {
	var first map[string]any
	compare := func(state string) {
		f.log.note("comparing %s nodes", state)
		for i, node := range f.nodes {
			f.eventually(healWithin, func(ctx context.Context) error {
				answers, err := f.allAnswers(ctx, node, until)
				if err != nil {
					return err
				}
				if first == nil {
					first = answers
				}
				if d := difference("", first, answers); d != "" {
					return breaks(state+" nodes give the same answers", "through %s, %s", nodeName(i), d)
				}
				if f.cloud != nil {
					err = f.cloud.check(ctx, node, f.cloud.healed, true)
				}
				return cmp.Or(err, f.checkHistories(ctx, node))
			})
		}
	}
	compare("warm")
	for _, h := range f.members() { // all at once first, or peers would give back from memory what files have lost
		h.stop()
	}
	f.faulty = true
	f.healNodes()
	for _, h := range f.members() {
		h.stop()
		f.faulty = true
		f.healNodes()
	}
	f.awaitTidyFiles()
	compare("restarted")
	if len(f.machines)+len(f.histories) == 0 {
		return
	}
	f.backUpAsBefore()
	f.killAll()
	f.forgetExpired()
	f.found()
	f.restore(f.backups[len(f.backups)-1])
	f.operate("machines", "vouch", "--yes")
	f.operate("machines", "vouch", "--unheard", "*", "--yes") // no producer runs any more
	f.readAll()
	compare("restored")
}
