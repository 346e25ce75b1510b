// Package spool keeps numbered readings on disk until an archive has saved them.
//
// A reading and the counter that numbered it become durable in one commit, before the reading is
// sent. [Spool.Forward] declares the sources, proves their numbering where it is in doubt, and sends
// the newest readings ahead of the backlog.
package spool

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/time/rate"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/kernelclock"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/feed/naming"
	"github.com/lacuna-archive/lacuna/internal/feed/spool/recordlog"
	"github.com/lacuna-archive/lacuna/model"
)

// Config describes a spool and the sources that use it.
type Config struct {
	Dir string
	// Limit is the most bytes of readings to keep. See [Spool.Update] and [Spool.Offer] for what happens beyond it.
	Limit int64
	// Reserve is how many bytes it takes of the disk in advance, by which it can still grow once that is full.
	Reserve int64
	Site    string
	// Labels go to each machine that the spool declares. A change of them, of the site or of the limits
	// begins a new term of each.
	Labels map[string]string
	// Limits holds the least and greatest value of each metric, where they are known.
	Limits map[string]Limits
	// OwnMachine says that the readings are those of the machine that holds the spool. Kernel is then another at each
	// of its boots, or empty if it is not known. HasTwin tells whether a second agent of its name runs there.
	OwnMachine bool
	Kernel     string
	HasTwin    func() bool
	// Hardware holds texts of which any identifies that machine, the best first. Copyable says that a clone may have
	// them too. Replaces says that no other machine which has fed its name still runs.
	Hardware []string
	Copyable bool
	Replaces bool
	// KernelClock, if set, shows when the clock is set, and whether a time service keeps it.
	KernelClock kernelclock.Reader
	// Board is the id of that machine's board, if it is known. Another shows another machine, whatever the Hardware.
	Board string
	// Unnamed, if set, is the machine that is made a tail for readings whose own machine cannot be declared.
	Unnamed string
	// Names, if set, has a new machine checked against the spellings that the site has already.
	Names *naming.Told
	Log   *slog.Logger
}

// Limits bounds the values of a metric. A nil side is infinite.
type Limits struct {
	Min, Max *client.Float
	// Measured says that Max is no setting, so that a nil one is only unknown as yet.
	Measured bool
}

// MaxSources is the most sources that a spool numbers at a time.
const MaxSources = 1_000_000

var errInUse = errors.New("another process is using it: stop that, or give this one its own --spool")

// Spool is safe for concurrent use.
type Spool struct {
	cfg  Config
	lock *flock.Flock

	stalled stalled

	// client is that of Forward, once forwarding is closed.
	client      *client.Client
	forwarding  chan struct{}
	forwardOnce sync.Once

	mu  sync.Mutex
	log *recordlog.Log
	// An id is never given again while a record on disk names it.
	sources    map[uint64]*Source
	nextSource uint64
	maxSources int
	// byName finds the sources that are being numbered, by the caller's names for them.
	byName map[name]*Source
	// substitutes has the sources that are such.
	substitutes map[*Source]bool
	// selected is what [Spool.Select] was given.
	selected map[string][]client.Rule
	// lastHeard has the time of the last reading of each machine that has had none under all of those, by the caller's name.
	lastHeard map[string]int64
	// silentSince has where the open tails of silent machines begin, by the archive's name.
	silentSince map[string]int64
	// streamsSince has the earliest start of each plain metric, as of [Spool.Select].
	streamsSince map[string]int64
	// renamed holds the archive's name for each machine whose own was in use.
	renamed map[string]string
	// labels is the checksum of the caller's, labelText their [ownFlag], and measured has the metrics whose greatest value is no flag.
	labels    uint64
	labelText string
	measured  map[string]bool
	// lead is how far ahead a term is asked for. Only the goroutine that settles uses it.
	lead time.Duration
	// changes has the latest spell that this process has begun for each relayed machine, by the caller's name, unless it was the first.
	changes map[string]change
	// feeders holds the feeder of each machine, as it was last listed or declared.
	feeders map[string]string
	// opened is when the spool was. isCopy says that it was new then, or not the one that was last written.
	opened time.Time
	isCopy bool
	// mayLackWrites says that it was a copy or damaged then.
	mayLackWrites bool
	// flagsSince is since when it has had its site and labels.
	flagsSince int64
	// reached is how far the sources had come when it was opened.
	reached int64
	// stampIsBroken says that a write was missed. The stamp is not mended before mendStampAt.
	stampIsBroken bool
	mendStampAt   time.Time
	// reviewed is cleared when all the remembered listings are to be compared with the archive's.
	reviewed bool
	// mayRefill says that kept facts may yet fill some of the archive's holes.
	mayRefill bool
	// archiveTime is what the archive said when it was last asked, at askedAt.
	archiveTime int64
	askedAt     time.Time
	compared    comparison
	// suffix ends the name that was last made up because of a rival.
	suffix string
	// refusedSpares has the spare names that the archive has turned down, and when to try each again.
	refusedSpares map[string]time.Time
	// unsettled holds the sources that may need a word with the archive, apart from their readings.
	unsettled map[*Source]bool
	// unsaved holds sources that are stored with the next commit, whatever that is for.
	unsaved map[*Source]bool
	// losses holds, by the id of a source, the losses that are due. The archive is not told of them
	// before giveUpAt.
	losses   map[uint64][]model.Span
	giveUpAt time.Time
	// latest is no earlier than any source's Next.
	latest int64
	// archive is the id of the archive in which the sources are declared, and answering that of the one which last
	// told its time. Only the goroutine that settles changes the first.
	archive, answering string
	// features is the archive's set, or zero until it has told its time.
	features int
	// backdating is the archive's [wire.Times.Backdating].
	backdating int64
	// unasked has the machines whose records of collectors have questions, and whether their scrapes wait for the answers.
	unasked     map[string]bool
	newQuestion chan struct{}
	// tellRefusedAt is when the archive is next told what it has refused; zero if that has changed.
	tellRefusedAt time.Time
	// setbackAt is when this process last noted a setback.
	setbackAt time.Time
	awaiting  awaiting
	// state is stored as storedState.
	state       state
	storedState []byte
	// receipts is the client that gets them, while the spool is forwarded.
	receipts *client.Client
	// lastSent is the archive's time at the last write that was saved, and lastBreak the last that has called for an audit.
	lastSent, lastBreak int64
	// standInsSeen is cleared when it is time to compare the stand-ins with the listing.
	standInsSeen bool
	// awaitedProof says that an overruled agent has given its predecessor time to name itself.
	awaitedProof bool
	// kept has the facts that are saved, and unsavedListings the listings that go with the next commit.
	kept            *recordlog.Trail
	audits          audits
	unsavedListings map[recordlog.Key][]byte
	// horizon is where the archive's oldest kept day begins, as far as is known.
	horizon int64
	// horizons has those of the streams that expire sooner. The archive sees to them in writes and in lists of readings.
	horizons map[string]int64
	// searchedAt is when a search for idle sources last found none.
	searchedAt time.Time

	// noted has the notes of the running transaction, and foundNotes the ids of those that the spool was opened with.
	noted      []recordlog.Change
	foundNotes map[uint64]bool

	// lists has each stored list by its key, and keptLists is the size of those that no waiting scrape has.
	lists          map[uint64]*listUse
	keptLists      int64
	listsMayBeIdle bool

	// bundles holds the ids of the stored bundles, which only grow.
	bundles []uint64
	size    int64
	dropped int64
	// Bundles from liveFrom on belong to the live lane. The backlog lane sweeps over the others, and
	// has got to sweptTo in the sweep begun at sweptAt. It passes over those that are lent to a lane,
	// and those that are parked because all their entries are held.
	nextID, liveFrom, sweptTo uint64
	sweptAt                   time.Time
	lent, parked              map[uint64]bool
	// backlogTold is when the age of the backlog was last looked up.
	backlogTold time.Time
	// inquiring has the bundles with inquiries, and when those were last asked. newInquiry tells of another.
	inquiring  map[uint64]time.Time
	newInquiry chan struct{}
	// changed is closed, and replaced, whenever a sender may have something new to do.
	changed chan struct{}
	// lostTerms has the machines that wait for an administrator to give terms back, with the declaration if it is known.
	lostTerms map[string][]client.Machine
	// displaced has, by machine, the stand-ins of the terms that cannot be given back.
	displaced        map[string][]*displacement
	displacedChanged bool

	warnFull, warnRefused, warnDropped, warnLink, warnEarly, warnDamage, warnClock, warnRival, warnTerm rate.Sometimes

	warnRetracted, warnUnnamed, warnStandIn, warnKept, warnAudit, warnOffset, noteOffset, warnDisplaced rate.Sometimes
	warnFeatures, warnAside                                                                             rate.Sometimes
}

type name struct{ machine, metric string }

// Open opens the spool in a folder, or makes one. Only one process can have it open. A damaged
// spool opens with what is sound in it.
func Open(cfg Config) (*Spool, error) {
	if err := vfs.OS.MkdirAll(cfg.Dir); err != nil {
		return nil, fmt.Errorf("making the spool: %w: name a folder that this user can write with --spool", err)
	}
	s := &Spool{
		cfg: cfg, maxSources: MaxSources, forwarding: make(chan struct{}),
		sources: map[uint64]*Source{}, byName: map[name]*Source{}, renamed: map[string]string{},
		unsettled: map[*Source]bool{}, lent: map[uint64]bool{}, parked: map[uint64]bool{}, changed: make(chan struct{}),
		unasked: map[string]bool{}, newQuestion: make(chan struct{}, 1),
		labels: labelSum(cfg.Labels), labelText: ownFlag(cfg.Labels), measured: map[string]bool{}, lead: leastLead,
		losses: map[uint64][]model.Span{}, giveUpAt: time.Now().Add(lookForLosses),
		inquiring: map[uint64]time.Time{}, newInquiry: make(chan struct{}, 1),
		unsaved: map[*Source]bool{}, feeders: map[string]string{}, opened: time.Now(),
		changes:         map[string]change{},
		unsavedListings: map[recordlog.Key][]byte{},
		refusedSpares:   map[string]time.Time{},
		substitutes:     map[*Source]bool{},
		silentSince:     map[string]int64{},
		lists:           map[uint64]*listUse{},
		lostTerms:       map[string][]client.Machine{},
		displaced:       map[string][]*displacement{},
		audits:          audits{step: longestStep, since: time.Now(), steps: urgentSteps * rand.Float64()},
	}
	for _, warn := range []*rate.Sometimes{
		&s.warnFull, &s.warnRefused, &s.warnDropped, &s.warnLink, &s.warnDamage, &s.warnClock, &s.warnRival, &s.warnTerm,
		&s.warnRetracted, &s.warnUnnamed, &s.warnDisplaced, &s.warnFeatures, &s.warnAside,
	} {
		warn.Interval = time.Minute
	}
	s.warnEarly.Interval, s.noteOffset.Interval = 24*time.Hour, 24*time.Hour
	for _, warn := range []*rate.Sometimes{&s.warnStandIn, &s.warnKept, &s.warnAudit, &s.warnOffset} {
		warn.Interval = time.Hour / 2
	}
	err := s.takeLock()
	if err == nil {
		err = s.load()
	}
	if err != nil {
		return nil, fmt.Errorf("opening the spool in %s: %w", cfg.Dir, errors.Join(err, s.Close()))
	}
	s.log.Reserve(cfg.Reserve)
	return s, nil
}

func (s *Spool) takeLock() error {
	s.lock = flock.New(filepath.Join(s.cfg.Dir, "lock"))
	locked, err := s.lock.TryLock()
	if err == nil && !locked {
		return errInUse
	}
	return err
}

// register makes a source known by its id, and by its name unless another has taken over from it.
func (s *Spool) register(source *Source) {
	s.sources[source.id], source.displaced = source, s.displaced[source.Machine]
	s.nextSource, s.latest = max(s.nextSource, source.id+1), max(s.latest, source.Next)
	if source.successor != 0 {
		return
	}
	s.byName[source.name()] = source
	if source.isSubstitute() {
		s.substitutes[source] = true
	}
	if source.Machine != source.local && !source.double {
		s.renamed[source.local] = source.Machine
	}
}

func (s *Spool) unregister(source *Source) {
	delete(s.sources, source.id)
	delete(s.unsettled, source)
	delete(s.unsaved, source)
	delete(s.substitutes, source)
	if s.byName[source.name()] == source {
		delete(s.byName, source.name())
	}
}

// Close releases the spool. Forward must have returned.
func (s *Spool) Close() error {
	if s.log == nil {
		return s.lock.Close()
	}
	return errors.Join(s.log.Close(), s.lock.Close())
}

// Status tells how many bytes wait to be saved, and how many readings this process has given up.
func (s *Spool) Status() (waiting, dropped int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.size, s.dropped
}

// MayLackWrites tells whether the spool was a copy or damaged when it was opened, so that it may lack what it had acknowledged.
func (s *Spool) MayLackWrites() bool { return s.mayLackWrites }

func (s *Spool) wake() {
	close(s.changed)
	s.changed = make(chan struct{})
}

// resweep has the backlog looked through for entries that no longer need to wait.
func (s *Spool) resweep() {
	s.sweptTo = 0
	clear(s.parked)
	s.wake()
}
