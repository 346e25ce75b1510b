package agent_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/agent"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	period = 30_000
	// year is in slots.
	year = 365 * model.Day / period
)

// machine is an agent with one collector, whose clock the test moves through the recent past.
type machine struct {
	*feedtest.Forwarder
	t       *testing.T
	cluster *nodetest.Cluster
	admin   *client.Client // if the cluster needs a token
	link    feedtest.Link
	config  spool.Config
	agent   *agent.Agent
	origin  int64
	next    atomic.Int64
	// The kernel's boots are numbered. This one began at bootTime, and has been suspended for a while.
	boot, bootTime, suspended, wall int64
	shuttingDown, trustShutdowns    bool
	// unseenBoots came before this one, without an agent. With -1, the system keeps no record of boots.
	unseenBoots int
}

func (m *machine) Now() agent.Moment {
	up := m.wall - m.bootTime
	return agent.Moment{Wall: m.wall, Boot: fmt.Sprint(m.boot), Up: up, Awake: up - m.suspended}
}

func (m *machine) ShuttingDown() bool { return m.shuttingDown }

func (m *machine) BootsSince(int64) int { return 1 + m.unseenBoots }

func (m *machine) restart() {
	m.agent.Stop()
	m.Stop()
	m.start()
}

// reboot ends the agent, and starts the kernel again in the middle of a slot.
func (m *machine) reboot(orderly bool, slot int64) {
	m.shuttingDown = orderly
	m.restart()
	m.boot, m.bootTime, m.suspended, m.shuttingDown = m.boot+1, m.origin+slot*period+period/2, 0, false
}

// setClock moves the wall clock by some slots.
func (m *machine) setClock(slots int64) { m.bootTime += slots * period }

func (m *machine) start() {
	m.Forwarder = feedtest.Forward(m.t, m.config, m.link.Client(m.t, m.cluster.URLs()))
	read := func(context.Context) (float64, error) {
		if m.next.Load() == 'z' {
			m.wall += 2 * period
			return 9, nil
		}
		if c := m.next.Load(); c != 'x' {
			return float64(c - '0'), nil
		}
		return 0, errors.New("the batch system does not answer")
	}
	m.agent = &agent.Agent{
		Machine: m.t.Name(), Period: period, Host: m, Spool: m.Spool, Log: feedtest.Log(m.t),
		Collectors: []agent.Collector{{Metric: "jobs", Read: read}}, TrustShutdowns: m.trustShutdowns,
	}
}

func (m *machine) trust() { m.trustShutdowns, m.agent.TrustShutdowns = true, true }

// take ticks once for each character, from a slot on. A digit is the value, x a failure, and z a freeze
// in the middle of the reading.
func (m *machine) take(slot int64, values string) {
	for i, c := range values {
		m.next.Store(int64(c))
		m.wall = m.origin + (slot+int64(i))*period + 4000
		m.agent.Tick(m.t.Context(), m.wall)
	}
}

func (m *machine) expect(picture string) *client.SourceReadings {
	m.t.Helper()
	m.Drained()
	archive := m.cluster.Client()
	feedtest.Expect(m.t, archive, m.t.Name(), "jobs", m.origin, period, picture)
	return feedtest.Held(m.t, archive, m.t.Name(), "jobs", m.origin, m.origin+int64(len(picture))*period)
}

// snapshot returns a function that rolls the spool back as a disk snapshot would, leaving no trace.
func (m *machine) snapshot() (rollBack func()) {
	name := filepath.Join(m.config.Dir, "spool.db")
	m.Stop()
	old, err := os.ReadFile(name)
	m.must(err)
	m.start()
	return func() {
		m.Stop()
		m.must(os.WriteFile(name, old, 0o600))
		m.start()
	}
}

// saveAndForget has two stretches of readings saved, and rolls the spool back to between them.
func (m *machine) saveAndForget(kept, forgotten string) {
	m.take(0, kept)
	rollBack := m.snapshot()
	m.take(int64(len(kept)), forgotten)
	m.Drained()
	rollBack()
}

func (m *machine) must(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatal(err)
	}
}

var stories = map[string]func(*machine){
	"a failed collector is a gap": func(m *machine) {
		m.take(0, "x12xx3x")
		if held := m.expect("#12##3#?"); held.AtLeast != 4 {
			m.t.Errorf("%d readings are certainly absent, want 4", held.AtLeast)
		}
	},
	"a restart of the agent is a gap": func(m *machine) {
		m.take(0, "123")
		m.Stop()
		m.start()
		m.take(6, "45")
		if held := m.expect("123###45?"); held.Runs[len(held.Runs)-1].Epoch != m.origin || held.AtLeast != 3 {
			m.t.Errorf("the epoch changed, or the gap is not full: %+v", held)
		}
	},
	"a frozen agent is a gap": func(m *machine) {
		m.take(0, "12")
		m.take(4, "3")
		m.expect("12##3?")
	},
	"a reading that a freeze delays is lost": func(m *machine) {
		m.take(0, "1z")
		m.take(4, "2")
		m.expect("1###2?")
	},
	"a stream has a hold, and its limit grows with the machine": func(m *machine) {
		capacity := client.Float(8)
		m.agent.Collectors[0].Capacity = func() *client.Float { return &capacity }
		for slot := range int64(2) {
			capacity *= 2
			m.take(slot, "1")
			waittest.Eventually(m.t, "the declaration", func() bool {
				listing, err := m.cluster.Client().Machines(m.t.Context(), client.MatchMachines(m.t.Name()))
				if err != nil || len(listing.Machines) == 0 {
					return false
				}
				stream := listing.Machines[0].Streams["jobs"]
				return stream.Hold == period && *stream.Max == capacity
			})
		}
	},
	"a disk rolled back to a shutdown, of which the archive knows nothing": func(m *machine) {
		m.take(0, "12")
		m.Drained()
		m.link.Down.Store(true)
		m.reboot(true, 2)
		rollBack := m.snapshot()
		m.take(3, "34")
		rollBack()
		m.reboot(false, 7)
		m.link.Down.Store(false)
		m.take(8, "56")
		m.expect("12??????56?")
	},
	"a shutdown without a record of boots is unknown": func(m *machine) {
		m.trust()
		m.take(0, "12")
		m.reboot(true, 5)
		m.unseenBoots = -1
		m.take(7, "34")
		m.expect("12?????34?")
	},
	"a trusted shutdown is a pause, and the boot a gap": func(m *machine) {
		m.trust()
		m.take(0, "12")
		m.reboot(true, 5)
		m.take(7, "34")
		m.expect("12...##34?")
	},
	"a boot without the agent is unknown": func(m *machine) {
		m.trust()
		m.take(0, "12")
		m.reboot(true, 5)
		m.unseenBoots = 1
		m.take(7, "34")
		m.expect("12?????34?")
	},
	"a crash, or a stop long before the shutdown, is unknown": func(m *machine) {
		m.trust()
		m.take(0, "12")
		m.reboot(false, 5)
		m.take(7, "34")
		m.expect("12?????34?")
	},
	"a shutdown that did not happen is a gap": func(m *machine) {
		m.trust()
		m.take(0, "12")
		m.shuttingDown = true
		m.restart()
		m.take(5, "3")
		m.expect("12###3?")
	},
	"a suspension is unknown, since the machine may have been rolled back to it": func(m *machine) {
		m.take(0, "12")
		m.suspended += 3 * period
		m.take(5, "34")
		m.expect("12???34?")
	},
	"a trusted suspension is a pause": func(m *machine) {
		m.trust()
		m.take(0, "12")
		m.suspended += 3 * period
		m.take(5, "34")
		m.expect("12...34?")
	},
	"a suspension while the agent was away is unknown": func(m *machine) {
		m.trust()
		m.take(0, "12")
		m.suspended += 2 * period
		m.take(6, "34")
		m.expect("12????34?")
	},
	"a disk rolled back to a shutdown": func(m *machine) {
		m.trust()
		m.take(0, "12")
		m.reboot(true, 2)
		rollBack := m.snapshot()
		m.take(3, "34")
		m.Drained()
		rollBack()
		m.reboot(false, 7)
		m.take(8, "56")
		m.expect("12#34??#56?")
	},
	"a disk rolled back, of which the archive knows nothing": func(m *machine) {
		m.take(0, "12")
		m.Drained()
		m.link.Down.Store(true)
		rollBack := m.snapshot()
		m.take(2, "34")
		rollBack()
		m.reboot(false, 5)
		m.link.Down.Store(false)
		m.take(6, "56")
		m.expect("12????56?")
	},
	"restarts without a link": func(m *machine) {
		m.link.Down.Store(true)
		for slot := range int64(3) {
			m.take(3*slot, "1x")
			m.Stop()
			m.start()
		}
		m.take(9, "2")
		m.link.Down.Store(false)
		m.expect("1##1##1##2?")
	},
	"a lost spool is a new epoch": func(m *machine) {
		m.take(0, "123")
		m.Drained()
		m.link.Down.Store(true)
		m.take(3, "45")
		m.Stop()
		m.must(os.RemoveAll(m.config.Dir))
		m.start()
		m.take(7, "67")
		m.link.Down.Store(false)
		m.expect("123????67?")
	},
	"a spool rolled back": func(m *machine) {
		m.trust()
		m.take(0, "12")
		rollBack := m.snapshot()
		m.take(2, "345")
		m.Drained()
		m.link.Down.Store(true)
		m.take(5, "67")
		rollBack()
		m.suspended += 7 * period
		// The archive would take the fourth of these as number 6, after a pause.
		m.take(9, "1x3456")
		m.link.Down.Store(false)
		m.expect("12345????1#3456?")
		m.Stop()
		m.start()
		m.suspended += period
		m.take(16, "7")
		m.expect("12345????1#3456.7?")
	},
	"a spool rolled back past nothing but a gap": func(m *machine) {
		m.trust()
		m.saveAndForget("12", "x")
		m.suspended += 3 * period
		m.take(5, "34")
		m.expect("12#??34?")
	},
	"a spool rolled back with the clock": func(m *machine) {
		m.saveAndForget("12", "34")
		m.take(2, "88567")
		m.Drained()
		m.take(7, "8")
		m.expect("12345678?")
	},
	"a spool restored from a backup, of which the archive knows nothing": func(m *machine) {
		m.take(0, "12")
		m.Drained()
		m.Stop()
		backup := m.t.TempDir()
		m.must(os.CopyFS(backup, os.DirFS(m.config.Dir)))
		m.link.Down.Store(true)
		m.start()
		m.take(2, "345")
		m.Stop()
		m.must(os.RemoveAll(m.config.Dir))
		m.must(os.CopyFS(m.config.Dir, os.DirFS(backup)))
		m.link.Down.Store(false)
		m.start()
		m.take(6, "67")
		m.expect("12????67?")
	},
	"a clock that steps back": func(m *machine) {
		m.take(0, "1234")
		m.take(1, "99")
		m.Stop()
		m.start()
		m.take(3, "956")
		m.expect("123456?")
	},
	"a clock that steps forward": func(m *machine) {
		m.take(0, "12")
		m.setClock(3)
		m.take(5, "34")
		m.expect("12???34?")
	},
	"a clock that is a year ahead, and comes back without a link": func(m *machine) {
		m.take(0, "12")
		m.link.Down.Store(true)
		m.setClock(year)
		m.take(year+2, "99")
		m.restart()
		m.setClock(-year)
		m.take(4, "34")
		m.link.Down.Store(false)
		m.expect("12??34?")
	},
	"a clock that is a little ahead, so that its readings are saved": func(m *machine) {
		m.take(0, "12")
		m.setClock(4)
		m.take(6, "9")
		m.Drained()
		m.setClock(-4)
		m.take(3, "345")
		m.Drained()
		m.take(6, "6")
		m.Drained()
		m.take(7, "78")
		m.expect("12?345978?")
		waittest.Eventually(m.t, "the misdated reading to be retracted", func() bool {
			at := m.origin + 6*period
			return feedtest.Held(m.t, m.administrator(), m.t.Name(), "jobs", at, at+period).Missing > 0
		})
	},
	"a clock that falls back to a wrong time drops no reading": func(m *machine) {
		now := time.Now().UnixMilli() // read once: the next slot may begin meanwhile
		m.origin = model.Floor(now, period) - 2*period
		m.take(-20, "1")
		m.Drained()
		m.link.Down.Store(true)
		m.setClock(20)
		m.take(1, "2")
		m.wall = now // which shows that the step was right
		m.agent.Tick(m.t.Context(), m.wall)
		m.setClock(-20)
		m.take(-17, "9")
		m.link.Down.Store(false)
		m.origin += period
		m.expect("22")
	},
	"a pause up to a boot with a fast clock is retracted": func(m *machine) {
		m.trust()
		m.take(0, "12")
		m.reboot(true, 8)
		m.take(9, "9")
		m.Drained()
		m.setClock(-4)
		m.take(6, "3")
		waittest.Eventually(m.t, "the time since the true boot to be unknown", func() bool {
			return feedtest.Held(m.t, m.administrator(), m.t.Name(), "jobs", m.origin+5*period, m.origin+6*period).Missing > 0
		})
	},
	"a first start that is a year ahead": func(m *machine) {
		m.link.Down.Store(true)
		m.take(year, "99")
		m.link.Down.Store(false)
		m.Drained()
		m.reboot(false, 0)
		m.origin = model.Floor(time.Now().UnixMilli(), period) + 2*period
		m.take(0, "12")
		m.expect("12?")
	},
	"a full spool is a gap": func(m *machine) {
		m.take(0, "1")
		m.Drained()
		m.Stop()
		m.config.Limit = 1024
		m.link.Down.Store(true)
		m.start()
		m.take(1, strings.Repeat("2", 100))
		waiting, dropped := m.Status()
		if waiting > 1024 || dropped < 50 {
			m.t.Fatalf("%d bytes wait, and %d readings were dropped", waiting, dropped)
		}
		m.link.Down.Store(false)
		held := m.expect("1" + strings.Repeat("#", int(dropped)) + strings.Repeat("2", 100-int(dropped)) + "?")
		if held.AtLeast != dropped {
			m.t.Errorf("%d readings are certainly absent, want %d", held.AtLeast, dropped)
		}
	},
	"two hours without a link": func(m *machine) {
		m.take(0, "1")
		m.Drained()
		m.link.Down.Store(true)
		twoHours := strings.Repeat("0123456789", 24)
		m.take(1, twoHours)
		feedtest.Expect(m.t, m.cluster.Client(), m.t.Name(), "jobs", m.origin, period, "1????")
		m.link.Down.Store(false)
		m.expect("1" + twoHours + "?")
	},
	"a source declared with a finer period": func(m *machine) {
		m.declare(period/2, m.origin)
		m.take(0, "12")
		m.Drained()
		m.take(2, "34")
		m.expect("1234?")
	},
	"a source that starts after the first reading": func(m *machine) {
		m.declare(period, m.origin+2*period)
		m.link.Down.Store(true)
		m.take(0, "1234")
		m.link.Down.Store(false)
		m.take(4, "56")
		m.awaitStored(6)
		m.expect("123456?")
	},
	"a new source is declared ahead of its first reading": func(m *machine) {
		m.origin = model.Floor(time.Now().UnixMilli(), period) + 2*period
		m.agent.Announce(m.origin + 4000)
		m.awaitStored(0)
		m.take(0, "12")
		m.expect("12?")
	},
}

// awaitStored waits until the source is declared, and has n readings.
func (m *machine) awaitStored(n int64) {
	waittest.Eventually(m.t, "the readings to be saved", func() bool {
		held := feedtest.Held(m.t, m.cluster.Client(), m.t.Name(), "jobs", m.origin, m.origin+model.Hour)
		return held != nil && held.Stored == n
	})
}

func (m *machine) declare(period client.Duration, start int64) {
	_, err := m.cluster.Client().Declare(m.t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{
		{Name: m.t.Name(), Site: "ayr", Start: &start, Streams: map[string]client.Stream{"jobs": {Period: period}}},
	}})
	m.must(err)
}

func TestStories(t *testing.T) {
	cluster := nodetest.Start(t, 3)
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := &machine{t: t, cluster: cluster, config: spool.Config{Dir: t.TempDir()}}
			m.origin = model.Floor(time.Now().UnixMilli()-3*model.Hour, period)
			m.start()
			story(m)
		})
	}
}
