package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// A write is sent once it has this many readings or facts.
const (
	writeReadings = 200_000
	writeFacts    = 20_000
)

// Restored says what became of a backup.
type Restored struct {
	// Held is what the backup holds.
	Held Totals
	// Saved counts the readings that the archive now has. Expired ones are older than its retention.
	Saved, Expired int64
	// SetAside counts those for which their sources had no room.
	SetAside   int64
	Renamed    []Renamed
	Superseded []Superseded
	// Revived has the machines that the backup's own archive lacked, which may have been retired and have expired since.
	Revived []string
	// Wider has the streams, as in "jobs of n1", whose limits the backup has taken back, and that keep the archive's.
	Wider  []string
	Tokens RestoredTokens
	// Lost has the objects of a night, or the parts of a [Salvage], that could not be used. Their readings are holes, and Expired is not counted then.
	Lost []*Damage
}

func (r Restored) without(lost []*Damage) Restored {
	if len(lost) > 0 {
		r.Lost, r.Expired = lost, 0
	}
	return r
}

type sourceName struct {
	machine, metric string
	term            int
}

func termOf(s *client.SourceReadings) int { return max(s.Term, 1) }

type restorer struct {
	Options
	client *client.Client
	header *Header
	// These are the archive's. Own says that the backup is of that very one, and foreign that it is new there.
	horizon      int64
	lineage      wire.Lineage
	own, foreign bool
	takesUnheard bool

	// The following change only while no reading is being written.
	target target
	lives  map[sourceName]life
	// names has the archive's name for each term of the backup, unless it has expired or was refused.
	names map[termName]string
	// taken has the archive's names that belong to a machine of the backup.
	taken    map[string]bool
	renamed  []Renamed
	reported map[Renamed]bool
	// lacksMachines says that one could not be declared.
	lacksMachines bool
	// vanished has the ends that machines were given for being absent from a later state of their archive.
	vanished map[string]int64
	revived  []string
	wider    []string
	// listed has the backup's machines.
	listed map[string]terms
	// known has those that are one with a machine of the archive, and apart those that are not with their namesakes.
	known, apart map[string]bool
	superseded   []Superseded
	// standIns has the archive's for the terms that go under an alias.
	standIns map[termName][]*client.Machine
	// unplanned has the terms that were only planned at the backup, and are left out.
	unplanned map[termName]bool
	// firstSent is later than every reset that the backup has. See [wire.Write.FirstSent].
	firstSent int64
	// unheld has the sources that are restored without their holds.
	unheld map[sourceName]bool
	// joinedTerms has the number of terms of each machine whose readings come in one entry for several.
	joinedTerms map[string]int
	// unaware has the spans of that name, for the sources that have any.
	unaware map[sourceName][]client.Span
	tokens  RestoredTokens

	refused refusals
	mu      sync.Mutex
	done    func(sources int64)
	saved   int64
	aside   int64
	// disputed has the marks of each write that were refused as conflicts.
	disputed [][]disputed
	// reach has the time up to which each source's facts are restored.
	reach map[sourceName]int64
	// awaited has the runs of each target, in time order, which frames of scrapes are to fill.
	awaited map[sourceName][]awaitedRun
	// leftOut has the sources of which a piece was refused, and so all later ones.
	leftOut sync.Map
	// renumbered has the archive's streams that have some of the backup's readings in other epochs.
	renumbered sync.Map
	// dropped counts the readings that no [sieve] has passed.
	dropped int64
	// latest has the horizons, which move if a day expires during the restore.
	latest atomic.Pointer[client.Cluster]
}

// Options override what a restore refuses for safety.
type Options struct {
	// Merge restores into an archive that has machines from elsewhere, which otherwise gives [ErrForeign].
	Merge bool
	// TrustPauses restores the pauses of streams that have a hold in only one of the backup and the archive. It also
	// trusts those of streams whose earlier terms had expired. DoubtPauses doubts the latter. Such a backup needs one of the two.
	TrustPauses, DoubtPauses bool
	// OneMachine and TwoMachines name the machines that are, and are not, their namesakes in the archive. A clash that
	// neither names gives a [ClashError].
	OneMachine, TwoMachines []string
	// DropReadings and KeepReadings name the machines whose readings in the time of a reset are, and are not, those that
	// it has dropped.
	DropReadings, KeepReadings []string
	// NoResets says that no machine was reset since the older backups that the archive has, which otherwise may give [ErrOlderFirst].
	NoResets bool
	// Tokens restores those of the backup. If it has none, that gives [ErrNoTokens].
	Tokens bool
	// SkipExpired leaves out what lies before the archive's horizon, which otherwise may give a [CutError].
	SkipExpired bool
}

// Restore is [Options.Restore] into any archive.
func Restore(ctx context.Context, c *client.Client, in io.Reader, progress Progress) (Restored, error) {
	return Options{Merge: true, SkipExpired: true}.Restore(ctx, c, in, progress)
}

// Restore declares a backup's machines and writes its facts. Every fact is true by
// itself, so the archive stays honest if this stops half way, and running it again
// finishes the job. Machines and facts that are refused do not stop the others.
func (o Options) Restore(ctx context.Context, c *client.Client, in io.Reader, progress Progress) (Restored, error) {
	ctx = client.AsStored(ctx)
	file, err := newFileReader(in)
	if err = cmp.Or(o.check(), err); err != nil {
		return Restored{}, err
	}
	var sources int64
	r := o.newRestorer(c, &file.header, func(n int64) {
		sources += n
		progress(sources, file.header.Sources)
	})
	r.done(0)
	err = r.restoreFile(ctx, file)
	restored, err := r.outcome(ctx, file.totals, err)
	return restored.without(file.lost), err
}

func (o Options) newRestorer(c *client.Client, header *Header, done func(sources int64)) *restorer {
	return &restorer{
		Options: o, client: c, header: header, firstSent: 1, done: done,
		joinedTerms: map[string]int{}, lives: map[sourceName]life{}, names: map[termName]string{}, taken: map[string]bool{},
		reported: map[Renamed]bool{}, vanished: map[string]int64{}, unheld: map[sourceName]bool{},
		unaware: map[sourceName][]client.Span{}, reach: map[sourceName]int64{}, awaited: map[sourceName][]awaitedRun{},
		listed: map[string]terms{}, known: map[string]bool{}, apart: map[string]bool{}, unplanned: map[termName]bool{},
	}
}

// outcome returns that of a restore that has ended, of a backup with some totals.
func (r *restorer) outcome(ctx context.Context, totals *Totals, err error) (Restored, error) {
	if err == nil {
		err = r.rejoinAll(ctx)
	}
	restored := Restored{Saved: r.saved, SetAside: r.aside, Renamed: r.renamed, Superseded: r.superseded, Revived: r.revived, Wider: r.wider, Tokens: r.tokens}
	if err != nil {
		return restored, err
	}
	restored.Held = *totals
	if r.refused.count > 0 {
		return restored, fmt.Errorf(
			"%d readings are restored, but the archive refused %d machines, runs or marks; the first is %w",
			r.saved, r.refused.count, r.refused.first())
	}
	restored.Expired = restored.Held.Readings - r.saved - r.aside - r.dropped
	return restored, r.checkNothingLeftOver(ctx)
}

// frame is one of a file, or has the kind 0 after the last.
type frame struct {
	kind   byte
	packed []byte
}

func nextFrame(file *fileReader) (frame, error) {
	kind, packed, err := file.next()
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return frame{kind, packed}, err
}

func (r *restorer) restoreFile(ctx context.Context, file *fileReader) error {
	machines, next, err := readMachines(file)
	if err != nil {
		return err
	}
	if r.header.Covered == nil { // format 1 gives its horizon only with the readings
		var from int64
		if next.kind == readingsFrame {
			if _, from, _, err = unpackReadings(next.packed); err != nil {
				return err
			}
		}
		r.header.Covered = covered(from, r.header.Began, nil)
	}
	r.header.Archives = slices.DeleteFunc(r.header.Archives, func(id string) bool { return id == "" })
	err = r.begin(ctx, machines)
	for err == nil && next.kind != 0 {
		switch next.kind {
		case readingsFrame:
			next, err = r.restoreFrames(ctx, file, next, r.restorePass)
		case scrapesFrame:
			next, err = r.restoreFrames(ctx, file, next, r.restoreScrapes)
		case endsFrame:
			if err = r.declareEnds(ctx, next.packed); err == nil {
				next, err = nextFrame(file)
			}
		default:
			err = file.damaged()
		}
	}
	return err
}

// begin does all that comes before the facts. Producers can then write while those are restored.
func (r *restorer) begin(ctx context.Context, machines []client.Machine) error {
	if r.Tokens && r.header.unrevokedTokens() == 0 {
		return ErrNoTokens
	}
	if err := r.declare(ctx, machines); err != nil {
		return err
	}
	return r.restoreTokens(ctx)
}

// readMachines returns the backup's machines, and the frame after them.
func readMachines(file *fileReader) (machines []client.Machine, next frame, err error) {
	for next, err = nextFrame(file); err == nil && next.kind == machinesFrame; next, err = nextFrame(file) {
		var some []client.Machine
		if err := unpackJSON(next.packed, &some); err != nil {
			return nil, frame{}, err
		}
		machines = append(machines, some...)
	}
	return machines, next, err
}

// restoreFrames restores the frames of one kind from some first one on, and returns the frame after them.
func (r *restorer) restoreFrames(ctx context.Context, file *fileReader, next frame, try func(context.Context, []byte, *pass) error) (_ frame, err error) {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	for kind := next.kind; err == nil && running.Err() == nil && next.kind == kind; next, err = nextFrame(file) {
		packed := next.packed
		group.Go(func() error {
			return r.restoreFrame(running, func(ctx context.Context, p *pass) error { return try(ctx, packed, p) })
		})
	}
	return next, cmp.Or(group.Wait(), err, ctx.Err())
}

// unpackReadings returns a frame's metric, the time from which its readings are whole, and their stream.
func unpackReadings(packed []byte) (metric string, from int64, stream []byte, err error) {
	contents, err := unpack(packed)
	subject := codec.Reader{B: contents}
	metric, from = string(subject.Sized()), int64(subject.Uvarint())
	return metric, from, subject.B, err
}

// restoreFrame restores a frame. If a day expires meanwhile, it begins again from the next, since a run that
// reaches into expired time is refused whole, and other marks are needed at the edge.
func (r *restorer) restoreFrame(ctx context.Context, try passFunc) error {
	for {
		p := pass{Cluster: r.latest.Load()}
		err := try(ctx, &p)
		if client.HasCode(err, client.CodeExpired) {
			err = cmp.Or(r.checkHorizon(ctx, &p), err)
		}
		again := errors.Is(err, errDayExpired)
		r.mu.Lock()
		if again {
			r.done(-p.sources)
		} else {
			r.saved, r.aside, r.dropped = r.saved+p.saved, r.aside+p.aside, r.dropped+p.dropped
		}
		r.mu.Unlock()
		if !again {
			return err
		}
	}
}

// pass is one attempt at a frame: the horizons by which it goes, and what it has done.
type pass struct {
	*client.Cluster
	sources, saved, aside, dropped int64
}

type passFunc func(ctx context.Context, p *pass) error

var errDayExpired = errors.New("a day has expired during the restore")

// checkHorizon returns errDayExpired if any of the archive's horizons has moved since a pass began.
func (r *restorer) checkHorizon(ctx context.Context, p *pass) error {
	cluster, err := r.client.CurrentCluster(ctx)
	if err != nil {
		return err
	}
	moved := cluster.Horizon > p.Horizon
	for name, horizon := range cluster.Horizons {
		moved = moved || horizon > p.HorizonOf(name)
	}
	if !moved {
		return nil
	}
	r.latest.CompareAndSwap(p.Cluster, cluster) // unless another pass has noticed first
	return errDayExpired
}

// horizonOf returns the archive's for a metric.
func (r *restorer) horizonOf(metric string) int64 { return r.latest.Load().HorizonOf(metric) }

func (r *restorer) restorePass(ctx context.Context, packed []byte, p *pass) error {
	metric, from, stream, err := unpackReadings(packed)
	if err != nil {
		return err
	}
	return r.restorePieces(ctx, metric, from, p, func(add func(piece) error) error {
		_, err := client.DecodeReadings(bytes.NewReader(stream), func(entry *client.SourceReadings) error {
			unstowAnchor(entry)
			for _, source := range r.splitTerms(metric, entry) {
				if err := add(piece{SourceReadings: source}); err != nil {
					return err
				}
			}
			return nil
		})
		return err
	})
}

// restorePieces writes the facts of some sources, which are whole from some time on. Files and nights both come here.
func (r *restorer) restorePieces(ctx context.Context, metric string, whole int64, p *pass, pieces func(add func(piece) error) error) error {
	var w facts
	var sources, readings int64
	var outliers, formerHolds []client.Machine
	doubted := doubts{}
	flush := func() error {
		if err := cmp.Or(r.declareEach(ctx, formerHolds), r.declareDoubts(ctx, doubted)); err != nil {
			return err
		}
		if err := r.declareOutliers(ctx, outliers); err != nil {
			return fmt.Errorf("declaring the limits that expired readings broke: %w", err)
		}
		if err := r.send(ctx, &w, p); err != nil {
			return err
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		r.done(sources)
		p.sources += sources
		w, sources, readings, outliers, formerHolds = facts{}, 0, 0, nil, nil
		return nil
	}
	add := func(piece piece) error {
		source := piece.SourceReadings
		name := sourceName{source.Machine, metric, termOf(source)}
		l, ok := r.lives[name]
		if !ok {
			return fmt.Errorf("the backup is damaged: it does not declare %s of %s", metric, source.Machine)
		}
		s, from := *source, piece.from(l, max(whole, p.HorizonOf(metric)))
		sources++
		if _, refused := r.leftOut.Load(name); refused {
			return nil
		}
		if r.outlives(source, from) {
			r.leaveOutSource(name, source.Machine, errVanished)
			return nil
		}
		if s.Machine, ok = r.names[termName{source.Machine, l.term}]; !ok || l.isKeptAt(r.horizon) && !l.isKeptAt(p.Horizon) {
			return nil
		}
		sieve := r.sieveOf(s.Machine, name)
		reach := min(reachOf(&s, l), sieve.from)
		overruns := r.overruns(s.Machine, name, model.Span{From: max(from, l.begin), To: reach})
		if r.wouldGainTrust(s.Machine, name, source, from, overruns) {
			r.leaveOutSource(name, s.Machine, errUntrustedPauses)
			return nil
		}
		if err := r.retractFromStandIns(ctx, name, s.Runs); err != nil {
			return err
		}
		term := r.target.machines[s.Machine].at(l.since)
		if stream, found := expiredOutliers(&s, l, from); found && term != nil {
			streams := map[string]client.Stream{metric: stream}
			outliers = append(outliers, client.Machine{Name: s.Machine, Term: term.Term, Streams: streams})
		}
		for _, o := range overruns {
			spans := []client.Span{o.Span}
			if _, later := r.hasLaterState(); later { // whoever took a doubt back there has seen these facts
				spans = r.stillDoubted(s.Machine, name, o.Span)
			}
			if l.hold != 0 && len(spans) > 0 {
				streams := map[string]client.Stream{metric: {FormerHold: client.Duration(l.hold)}}
				formerHolds = append(formerHolds, client.Machine{Name: s.Machine, Term: o.term, Streams: streams})
				doubted.add(s.Machine, metric, spans...)
			}
		}
		r.mu.Lock()
		r.reach[name] = max(r.reach[name], reach)
		r.mu.Unlock()
		r.noteDoubts(doubted, name)
		planned := len(w.runs)
		if sieve.passesAll() {
			w.addPiece(metric, &s, l, from, piece.continues)
		} else {
			var all facts
			all.addPiece(metric, &s, l, from, piece.continues)
			p.dropped += w.addSifted(&all, sieve)
		}
		w.addDeath(metric, &s, l, model.Span{From: p.HorizonOf(metric), To: min(from, sieve.from)})
		if l.target != nil {
			r.await(s.Machine, name, &w, planned)
		}
		if readings += s.Stored; readings < writeReadings && len(w.runs)+len(w.pauses) < writeFacts {
			return nil
		}
		return flush()
	}
	if err := pieces(add); err != nil {
		return err
	}
	return flush()
}

func (r *restorer) leaveOutSource(name sourceName, machine string, reason error) {
	r.leftOut.Store(name, true)
	r.refused.note(fmt.Errorf("%s of %s: %w", name.metric, machine, reason))
}

// declareOutliers declares broken limits, apart from those of terms that have expired during the restore.
func (r *restorer) declareOutliers(ctx context.Context, entries []client.Machine) error {
	if len(entries) == 0 {
		return nil
	}
	_, err := r.client.Declare(ctx, client.Declaration{Machines: entries})
	if !disagrees(err) {
		return err
	}
	if half := len(entries) / 2; half > 0 {
		return cmp.Or(r.declareOutliers(ctx, entries[:half]), r.declareOutliers(ctx, entries[half:]))
	}
	listing, failure := r.client.Machines(ctx, client.MatchMachines(entries[0].Name))
	if failure == nil && len(listing.Machines) > 0 && listing.Machines[0].Term > entries[0].Term {
		return nil
	}
	return err
}

// requestOf returns a write of the first runs, of a size that lets other work pass between two.
func (r *restorer) requestOf(runs []client.Run) *client.Write {
	n := 0
	for readings := 0; n < min(len(runs), writeFacts) && readings < 2*writeReadings; n++ {
		readings += len(runs[n].Values) + scrape.Weight(runs[n].Scrapes)
	}
	return &client.Write{FirstSent: r.firstSent, NoQuota: len(runs) > 0 && runs[0].Scrapes != nil, Runs: runs[:n]}
}

// send writes w, and notes the marks that conflict.
func (r *restorer) send(ctx context.Context, w *facts, attempt *pass) error {
	var marks []disputed
	rivals := rivals{}
	for runs, pauses := w.runs, w.pauses; len(runs)+len(pauses) > 0; {
		request := r.requestOf(runs)
		for _, p := range pauses[:min(len(pauses), writeFacts)] {
			request.Marks = append(request.Marks, p.Mark)
		}
		result, err := r.client.Write(ctx, request)
		if err != nil {
			return err
		}
		if attempt.saved += result.Saved; len(result.Refused) > 0 {
			if err := r.checkHorizon(ctx, attempt); err != nil {
				return err
			}
		}
		var again []client.Run
		for _, refusal := range result.Refused {
			if refusal.Run != nil {
				again = append(again, r.salvage(runs[*refusal.Run], refusal, rivals)...)
				continue
			}
			p := pauses[*refusal.Mark]
			if refusal.Code == client.CodeConflict {
				marks = append(marks, disputed{p, reasonOf(refusal, p.Metric, p.Machine)})
			} else {
				r.giveUp(refusal, p.Metric, p.Machine, p.Through-1)
			}
		}
		runs, pauses = append(runs[len(request.Runs):], again...), pauses[len(request.Marks):]
	}
	for name, refused := range rivals {
		if err := r.settleRivals(ctx, name, refused, attempt); err != nil {
			return err
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(marks) > 0 {
		r.disputed = append(r.disputed, marks)
	}
	return nil
}
