package backup

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// tended is a machine that needs an administrator now and then. It reads 8 in each minute of the days on which it runs.
type tended struct {
	name    string
	ran     map[int]bool
	retired bool
	// waiting has the days whose readings wait, and admission the entry that lets them in.
	waiting   []int
	admission client.Machine
}

// upkeep lets random machines wait to be admitted, retire, return and stamp readings ahead, a day at a time.
type upkeep struct {
	*rand.Rand
	story
	machines []*tended
	files    [][]byte
	// ahead is the time that a wrong clock gives.
	ahead int64
}

const minutesOfDay = int(model.Day / int64(client.Minute))

func (u *upkeep) backUp() { u.files = append(u.files, backUp(u.T, u.Client)) }

func (u *upkeep) save(m *tended, n int) {
	run := eights(m.name, day(n), minutesOfDay)
	run.Epoch = day(n)
	write(u.T, u.Client, client.Write{Runs: []client.Run{run}})
}

func (u *upkeep) nextTerm(m *tended) int {
	listing, err := u.Machines(u.Context(), client.MatchMachines(m.name))
	check(u, err)
	return listing.Machines[len(listing.Machines)-1].Term + 1
}

// enter declares a machine or its return. In half of the cases it ran the day before too, which then waits.
func (u *upkeep) enter(m *tended, today int, entry, admission client.Machine) {
	jobs := client.Stream{Period: client.Minute, Hold: client.Minute, Min: new(client.Float(0)), Max: new(client.Float(64))}
	if !m.ran[today-1] && u.IntN(2) == 0 {
		m.ran[today-1], m.waiting, m.admission, jobs.Waiting = true, []int{today - 1}, admission, new(day(today-1))
	}
	entry.Streams, m.retired = map[string]client.Stream{"jobs": jobs}, false
	u.declare(entry)
}

func (u *upkeep) live(today int) {
	if u.IntN(2) == 0 || len(u.machines) == 0 {
		m := &tended{name: fmt.Sprint("n", len(u.machines)), ran: map[int]bool{}}
		u.machines = append(u.machines, m)
		u.enter(m, today, client.Machine{Name: m.name, Site: "ayr", Start: new(day(today))},
			client.Machine{Name: m.name, Streams: map[string]client.Stream{"jobs": {History: new(day(today - 1))}}})
	}
	for _, m := range u.machines {
		dice := u.IntN(8)
		switch {
		case m.retired && dice < 3:
			term := u.nextTerm(m)
			u.enter(m, today, client.Machine{Name: m.name, Term: term, Since: new(day(today))},
				client.Machine{Name: m.name, Term: term, Since: new(day(today - 1))})
		case !m.retired && dice < 2 && m.ran[today-1] && !slices.Contains(m.waiting, today-1):
			m.retired = true
			u.declare(client.Machine{Name: m.name, Term: u.nextTerm(m) - 1, End: new(day(today))})
		}
		if len(m.waiting) > 0 && u.IntN(3) == 0 {
			u.declare(m.admission)
			u.save(m, m.waiting[0])
			m.waiting = nil
		}
		if m.retired {
			continue
		}
		m.ran[today] = true
		if u.save(m, today); dice == 7 {
			u.goAhead(m, today)
		}
	}
}

// goAhead has a machine's clock jump, so that it claims a pause up to a false reading, until it is reset.
func (u *upkeep) goAhead(m *tended, today int) {
	write(u.T, u.Client, client.Write{Runs: []client.Run{
		{Machine: m.name, Metric: "jobs", Epoch: day(today), Seq: int64(minutesOfDay) + 1, Time: u.ahead, Values: []float64{50}},
	}})
	if u.IntN(2) == 0 {
		u.backUp()
	}
	check(u, u.ResetMachine(u.Context(), m.name))
}

// level returns the bounds of a machine's level in some time, under whichever names an archive has it.
func (m *tended) level(s story, from, to int64) (lower, upper float64) {
	a, err := s.Query(s.Context(), client.Query{Metric: "jobs", Match: fmt.Sprintf(`{machine=~"%s(@.*)?"}`, m.name), From: from, To: to})
	if check(s, err); len(a.Series) == 0 || math.IsNaN(a.Series[0].Lower[0]) {
		return 0, 0
	}
	return a.Series[0].Lower[0], a.Series[0].Upper[0]
}

// judge holds an archive to the truth. If it is to be exact, it must also know all that the original does.
func (u *upkeep) judge(s story, days int, exact bool) {
	s.Helper()
	for _, m := range u.machines {
		for n := range days {
			truth := map[bool]float64{true: 8}[m.ran[n]]
			lower, upper := m.level(s, day(n), day(n+1))
			wantLower, wantUpper := m.level(u.story, day(n), day(n+1))
			if lower > truth || upper < truth || exact && (lower != wantLower || upper != wantUpper) {
				s.Errorf("day %d of %s is %v..%v. It was %v, and the original says %v..%v", n, m.name, lower, upper, truth, wantLower, wantUpper)
			}
		}
		if lower, _ := m.level(s, u.ahead, u.ahead+int64(client.Minute)); lower > 0 {
			s.Errorf("the dropped reading of %s counts", m.name)
		}
	}
}

// An archive is backed up now and then, also while readings wait and just before resets. Its backups go into new ones,
// the newest first and in any order, and into itself.
func TestRandomRecoveriesOfWaitsAndResetsTellTheTruth(t *testing.T) {
	const days = 12
	for _, seed := range []uint64{1, 17, 38} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			u := &upkeep{Rand: rand.New(rand.NewPCG(seed, 11)), story: newStory(t)}
			u.ahead = model.Floor(time.Now().Add(9*time.Minute).UnixMilli(), int64(client.Minute))
			for today := 1; today < days; today++ {
				if u.live(today); u.IntN(4) == 0 {
					u.backUp()
				}
			}
			u.backUp()
			restoreAll := func(s story, order []int) story {
				for _, i := range order {
					restored, err := Restore(t.Context(), s.Client, bytes.NewReader(u.files[i]), quietly)
					if err != nil || restored.Expired != 0 {
						t.Errorf("backup %d of %v gives %+v, %v", i, order, restored, err)
					}
				}
				vouch(t, s.Client)
				return s
			}
			newestFirst := restoreAll(newStory(t), append([]int{len(u.files) - 1}, u.Perm(len(u.files))...))
			u.judge(newestFirst, days, true)
			u.judge(restoreAll(newStory(t), u.Perm(len(u.files))), days, false)
			restoreAll(u.story, u.Perm(len(u.files)))
			u.judge(newestFirst, days, true)
		})
	}
}
