package spool

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/model"
)

// A rival may be a relay, a program or a second agent that feeds this very machine. It is another machine only on
// proof. So an agent tells the archive on which kernel it numbers an epoch, once a fact of that is saved. Whoever
// finds new readings of that epoch, and runs on another kernel, has the proof.

// feeder is what an agent says of itself, as [client.Machine.Feeder].
type feeder struct {
	kernel uint64
	epoch  int64
	metric string
	// hardware is a hash of the machine's identity, or empty if that is not known.
	hardware string
}

// A metric's name may be long and have spaces, so it too is given as a hash.
const feederFormat = "agent %x %d %s"

// unknownKernel is the feeder of an agent in a container.
const unknownKernel = "agent"

func (f feeder) String() string {
	return strings.TrimSpace(fmt.Sprintf(feederFormat+" %s", f.kernel, f.epoch, f.metric, f.hardware))
}

func parseFeeder(text string) (f feeder, ok bool) {
	n, _ := fmt.Sscanf(text, feederFormat+" %s", &f.kernel, &f.epoch, &f.metric, &f.hardware)
	return f, n >= 3
}

// sameMachine tells whether two agents are known to have run on one. A copy of a machine's memory has its kernel too, so
// other hardware comes first.
func (s *Spool) sameMachine(a, b feeder) bool {
	if a.hardware != "" && b.hardware != "" && (a.hardware != b.hardware || !s.cfg.Copyable) {
		return a.hardware == b.hardware
	}
	return a.kernel == b.kernel
}

func (s *Spool) feederOf(source *Source) feeder {
	kernel, metric := sha256.Sum256([]byte(s.cfg.Kernel)), sha256.Sum256([]byte(source.Metric))
	return feeder{binary.BigEndian.Uint64(kernel[:]), source.Epoch, fmt.Sprintf("%x", metric[:8]), s.state.Hardware}
}

func (s *Spool) feederText(source *Source) string {
	if s.cfg.Kernel == "" {
		return unknownKernel
	}
	return s.feederOf(source).String()
}

// hardware returns the hashes of which any identifies this machine.
func (s *Spool) hardware() (hashes []string) {
	for _, id := range s.cfg.Hardware {
		hashes = append(hashes, hashID(id))
	}
	return hashes
}

// hashID returns as long a hash as a feeder has room for.
func hashID(id string) string {
	sum := sha256.Sum256([]byte(id))
	return base64.RawURLEncoding.EncodeToString(sum[:])[:10]
}

// noteHardware tells whether the spool was last used on other hardware.
func (s *Spool) noteHardware() (elsewhere bool) {
	hashes, was := s.hardware(), s.state.Hardware
	if len(hashes) == 0 || slices.Contains(hashes, was) {
		return false
	}
	s.state.Hardware = hashes[0]
	return was != ""
}

// noteBoard tells whether the spool was last used on another board.
func (s *Spool) noteBoard() (elsewhere bool) {
	was := s.state.Board
	if s.cfg.Board != "" {
		s.state.Board = hashID(s.cfg.Board)
	}
	return was != "" && was != s.state.Board
}

// ranHere tells whether a listed feeder is known to have run on this machine.
func (s *Spool) ranHere(listed string) bool {
	was, ok := parseFeeder(listed)
	here, hashes := s.feederOf(&Source{}), s.hardware()
	if len(hashes) == 0 {
		here.hardware = ""
	} else if slices.Contains(hashes, was.hardware) {
		here.hardware = was.hardware
	}
	return ok && s.cfg.Kernel != "" && s.sameMachine(was, here)
}

// tellFeeder has the listing of an agent's machine name one of its present epochs.
func (s *Spool) tellFeeder(ctx context.Context, archive *client.Client) error {
	if !s.cfg.OwnMachine {
		return nil
	}
	var entry client.Machine
	s.mu.Lock()
	for _, source := range s.byName {
		// An epoch that goes on over a boot has a pause to prove, and sends nothing before that.
		if source.Start == 0 || source.stranger || source.savedEpoch != source.Epoch && len(source.claims) == 0 {
			continue
		}
		entry = client.Machine{Name: source.Machine, Feeder: s.feederText(source)}
		if entry.Feeder == s.feeders[entry.Name] {
			entry.Name = ""
			break
		}
	}
	s.mu.Unlock()
	if entry.Name == "" {
		return nil
	}
	// If the archive refuses it, its rivals and successors stay in doubt.
	err := s.tell(ctx, archive, client.Declaration{Machines: []client.Machine{entry}})
	if _, refused := lastingRefusal(err); err != nil && !refused {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.feeders[entry.Name] = entry.Feeder
	return nil
}

// readingsSince returns the runs that the archive has of a source's name, from a time on.
func readingsSince(ctx context.Context, archive *client.Client, source *Source, from int64) (runs []client.StoredRun, _ error) {
	held, err := archive.Readings(ctx, client.Selection{
		Metric: source.Metric, Match: client.MatchMachines(source.Machine), From: from, To: from + model.Day,
	})
	if _, refused := lastingRefusal(err); refused {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for i := range held.Sources {
		runs = append(runs, held.Sources[i].Runs...)
	}
	return runs, nil
}

// rivalIsAnotherMachine tells whether an agent on another kernel has fed a family's name since this spool was opened.
func (d *declarer) rivalIsAnotherMachine(ctx context.Context, family []Source) (bool, error) {
	if d.cfg.Kernel == "" || d.hasTwin() {
		return false, nil
	}
	known, err := d.lookUp(ctx, family[0].Machine)
	terms := known[family[0].Machine]
	if err != nil || len(terms) == 0 {
		return false, err
	}
	rival, ok := parseFeeder(terms[len(terms)-1].Feeder)
	i := slices.IndexFunc(family, func(s Source) bool { return d.feederOf(&s).metric == rival.metric })
	if !ok || i < 0 || rival.kernel == d.feederOf(&family[i]).kernel {
		return false, nil
	}
	runs, err := readingsSince(ctx, d.archive, &family[i], max(d.openedAt(), d.Spool.now()-4*family[i].step().Milliseconds()))
	return slices.ContainsFunc(runs, func(run client.StoredRun) bool { return run.Epoch == rival.epoch }), err
}

// lookForRival watches the name of an agent whose spool is new or a copy, while that holds its first readings back. A
// reading from after its start is somebody else's, and has the spare name reserved without waiting for a conflict.
func (s *Spool) lookForRival(ctx context.Context, archive *client.Client) error {
	for pause := 100 * time.Millisecond; s.cfg.OwnMachine && s.isCopy && sleep.For(ctx, pause) == nil; {
		source, settled := s.yielding()
		if settled {
			break
		}
		if source == nil {
			continue
		}
		pause = source.step() / 16
		runs, err := readingsSince(ctx, archive, source, s.openedAt())
		if err == nil && len(runs) > 0 {
			s.change([]Source{*source}, func(source *Source) {
				if time.Now().Before(source.yieldUntil) && source.savedEpoch == 0 {
					source.suspected = true
					for _, changed := range s.reserveSpare(source, source.Epoch) {
						s.unsaved[changed] = true
					}
				}
			})
			break
		}
	}
	return nil
}

// yielding returns a copy of a source that holds its first reading back, if there is one, and tells whether the
// time for that is over.
func (s *Spool) yielding() (found *Source, settled bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, source := range s.byName {
		if source.savedEpoch != 0 || source.disputed != 0 {
			return nil, true
		}
		if source.Start != 0 && source.Seq > 0 && time.Now().Before(source.yieldUntil) {
			found = new(*source)
		}
	}
	return found, false
}
