package agent

import (
	"cmp"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
)

// Moment is what a machine's clocks say at one instant, in milliseconds.
type Moment struct {
	Wall int64 `json:"wall"`
	// Boot is another at each start of the kernel, and empty if it is not known.
	Boot string `json:"boot"`
	// Up is the time since that start, and Awake the part of it in which the machine was not suspended.
	// Setting the wall clock moves neither.
	Up    int64 `json:"up"`
	Awake int64 `json:"awake"`
}

// bootTime returns when the kernel started, by the wall clock as it is set at this moment.
func (m Moment) bootTime() int64 { return m.Wall - m.Up }

// Host tells what is happening to a machine.
type Host interface {
	Now() Moment
	// ShuttingDown tells whether the machine is known to be powering off or restarting.
	ShuttingDown() bool
	// BootsSince counts the boots that the system has recorded after a time, the present one included. It returns 0
	// if the record does not reach back that far.
	BootsSince(t int64) int
}

// Linux is the machine on which the program runs.
type Linux struct{}

// Now implements [Host].
func (Linux) Now() Moment {
	var up, awake unix.Timespec
	// Without these, no absence can be explained, and each is left unknown.
	boot, _ := os.ReadFile(bootIDFile)
	if unix.ClockGettime(unix.CLOCK_BOOTTIME, &up) != nil || unix.ClockGettime(unix.CLOCK_MONOTONIC, &awake) != nil {
		boot = nil
	}
	return Moment{time.Now().UnixMilli(), strings.TrimSpace(string(boot)), up.Nano() / 1e6, awake.Nano() / 1e6}
}

// ShuttingDown implements [Host]. Only systemd is asked.
func (Linux) ShuttingDown() bool {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	state, _ := exec.CommandContext(ctx, "systemctl", "is-system-running").Output() // it fails in that state
	return strings.TrimSpace(string(state)) == "stopping"
}

// memo is what the agent keeps in the spool with each source.
type memo struct {
	// Moment is that of the last reading, or of the shutdown that followed it.
	Moment
	ShutDown bool `json:"shut_down,omitempty"`
	// Jump describes the last forward step of the wall clock since the kernel started.
	Jump jump `json:"jump,omitzero"`
	// OffUntil is the start of this kernel, if a pause was claimed up to there.
	OffUntil int64 `json:"off_until,omitempty"`
	// Disowned says that the clock has stepped back since, and what it stamped ahead is retracted.
	Disowned bool `json:"disowned,omitempty"`
}

// jump is how things stood before the wall clock stepped forward.
type jump struct {
	BootTime int64 `json:"boot_time"`
	// Next is the first slot that was free.
	Next int64 `json:"next"`
	// To is the slot to which it stepped.
	To int64 `json:"to,omitempty"`
}

func recall(source *spool.Source) (m memo) {
	if json.Unmarshal(source.Memo, &m) != nil {
		return memo{}
	}
	return m
}

func (m memo) keep(source *spool.Source) {
	source.Memo, _ = json.Marshal(m) // it has only numbers and text
}

func (m memo) sameBoot(now Moment) bool { return m.Boot != "" && m.Boot == now.Boot }

// resume makes a source ready for its reading at time t. It returns false if that slot is used. With pauses, the
// source took nothing while the machine was off.
func (a *Agent) resume(tx *spool.Tx, source *spool.Source, t int64, now Moment, pauses bool) bool {
	last, period := recall(source), int64(a.pace())
	// Up to the seam, readings were due at the pace of the term that ends there.
	before := min(period, cmp.Or(int64(source.HoldAt(source.Next)), period))
	if source.Next < source.Seam && source.Seam <= t && t-source.Next < before && !source.Broken {
		tx.Cross(source)
	}
	tx.Turn(source, t)
	next := memo{Moment: now}
	if last.sameBoot(now) {
		next.Jump, next.OffUntil = last.Jump, last.OffUntil
		if now.bootTime()-last.bootTime() > period {
			next.Jump = jump{last.bootTime(), source.Next, source.Tick(t)}
		}
	}
	archive, asked := tx.ArchiveTime()
	isRight := asked && distance(archive, now.Wall) <= period/2
	if t < source.Next {
		// A clock that is set back to where it was before a jump shows that the jump was the mistake.
		// Any other step back may be the mistake itself: the spool asks the archive about those.
		if next.Jump == (jump{}) || t < next.Jump.Next || distance(now.bootTime(), next.Jump.BootTime) > period {
			if last.sameBoot(now) && last.bootTime()-now.bootTime() > period {
				disown(tx, source, t, last, now, isRight)
			}
			return false
		}
		retractAhead(tx, source, model.Span{From: next.Jump.To, To: source.Next}, t)
		tx.Rewind(source, next.Jump.Next, t)
		next.Jump = jump{}
	}
	if isRight { // and so was any jump that it took, which no later step back may undo
		next.Jump = jump{}
	}
	if source.Broken || t-source.Next >= period && !a.explain(tx, source, t, last, now, pauses) {
		tx.Restart(source, t)
	}
	if !last.sameBoot(now) && pauses && last.ShutDown {
		next.OffUntil = now.bootTime()
	}
	next.keep(source)
	return true
}

// disown retracts what a clock that has stepped back to time t may have put in the wrong place: the end of the pause
// before this boot and, if the archive shows that it is right now, the readings of times that have yet to come.
func disown(tx *spool.Tx, source *spool.Source, t int64, last memo, now Moment, isRight bool) {
	if last.OffUntil > now.bootTime() {
		retractAhead(tx, source, model.Span{From: now.bootTime(), To: last.OffUntil}, t)
		last.OffUntil = 0
	}
	if isRight && !last.Disowned {
		retractAhead(tx, source, model.Span{From: t, To: source.Next}, t)
		last.Disowned = true
	}
	last.keep(source)
}

// retractAhead retracts a span, as far as the archive may have taken it by time t.
func retractAhead(tx *spool.Tx, source *spool.Source, wrong model.Span, t int64) {
	wrong.To = min(wrong.To, t+client.MaxAhead-2*int64(source.Period))
	if wrong.From != 0 && !wrong.Empty() {
		tx.Retract(source, wrong)
	}
}

// explain numbers the slots before t in which a reading was due and none was taken: as a gap where the
// machine was up, and as a pause where it was off. It returns false if some of that time is unknown.
func (a *Agent) explain(tx *spool.Tx, source *spool.Source, t int64, last memo, now Moment, pauses bool) bool {
	period := int64(a.pace())
	// With another period declared, the slots do not tell how many readings were due.
	countable := source.Period == a.pace()
	switch {
	case last.sameBoot(now):
		awake := now.Awake - last.Awake
		switch suspended := now.Up - last.Up - awake; {
		case distance(now.bootTime(), last.bootTime()) > period/2: // the clock was set
			return false
		case suspended <= period/4 && countable:
			tx.Lose(source, t)
			return true
		case pauses && suspended > period/4 && awake <= period+2*a.glance().Milliseconds():
			tx.Pause(source, t) // it was awake no longer than between any two readings
			return true
		}
	case pauses && last.ShutDown && now.Boot != "" && now.bootTime() > last.Wall && countable &&
		a.Host.BootsSince(last.Wall) == 1:
		tx.Lose(source, min(model.Ceil(last.Wall, period), t))
		if tx.Pause(source, now.bootTime()); now.Up-now.Awake <= period/4 {
			tx.Lose(source, t)
			return true
		}
	}
	return false
}

// Stop records a shutdown of the machine, if that is why the agent stops. Only then can the time until
// the next boot be a pause: after any other end, the machine may have run on for any part of it.
func (a *Agent) Stop() {
	if !a.TrustShutdowns || !a.Host.ShuttingDown() {
		return
	}
	now := a.now()
	// If the spool cannot be written, that time stays unknown.
	_ = a.Spool.Update(func(tx *spool.Tx) {
		for _, collector := range a.streams() {
			source, err := tx.Source(a.Machine, collector.Metric, a.Period)
			if err != nil {
				continue
			}
			if last := recall(source); last.sameBoot(now) && distance(now.Wall, last.Wall) < 2*int64(a.Period) {
				memo{Moment: now, ShutDown: true}.keep(source)
			}
		}
	})
}

func distance(a, b int64) int64 { return max(a-b, b-a) }
