package sched

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

var stormSeeds = flag.Int("storms", 0, "how many storms TestWaitsInAModelOfTheStorm plays of each kind")

// wideKinds are the headline's wide questions: their share, their mean cost against the whole mix's, and the spread of its logarithm.
var wideKinds = []struct {
	class               string
	share, cost, spread float64
	brief               bool
}{
	{"week", 0.5, 0.85, 0.4, true}, {"labels", 0.27, 0.3, 0.9, true}, {"labels", 0.13, 1.8, 1, false}, {"90 days", 0.1, 2.6, 0.5, false},
}

// modelNode has cores whose time is exact, and a disk that serves one read at a time.
type modelNode struct {
	*Scheduler
	disk chan struct{}
}

func (n modelNode) scan(t *testing.T, cost time.Duration, reading float64) {
	tasks := int(cost/(2*time.Millisecond)) + 1
	each := cost / time.Duration(tasks)
	err := n.Run(t.Context(), Job{Cost: cost / 2, Rank: max(cost/2, 2*LightCost), Tasks: tasks, Run: func(int) error {
		if reading > 0 {
			n.DiskWait(1)
			n.disk <- struct{}{}
			time.Sleep(time.Duration(reading * float64(each)))
			<-n.disk
			n.DiskWait(-1)
		}
		time.Sleep(each)
		return nil
	}})
	if err != nil {
		t.Error(err)
	}
}

// playStorm puts 64 wide questions a second to the two nodes that are left of three, and adds their waits by class. They need
// a share of the cores and, for 16 s, of the disks, which only those about long ranges read.
func playStorm(t *testing.T, seed int, cores, disks float64, waits map[string][]time.Duration) {
	const rate, length, coresEach = 64, 75 * time.Second, 4
	synctest.Test(t, func(t *testing.T) {
		nodes := []modelNode{{New(coresEach), make(chan struct{}, 1)}, {New(coresEach), make(chan struct{}, 1)}}
		defer nodes[0].Close()
		defer nodes[1].Close()
		var asking sync.WaitGroup
		var mu sync.Mutex
		random, began := rand.New(rand.NewPCG(uint64(seed), 0)), time.Now()
		for i := 0; time.Since(began) < length; i++ {
			time.Sleep(time.Duration(random.ExpFloat64() / rate * 1e9))
			k := 0
			for x := random.Float64(); k < len(wideKinds)-1 && x > wideKinds[k].share; k++ {
				x -= wideKinds[k].share
			}
			kind, reading, asked := wideKinds[k], 0.0, time.Now()
			cost := time.Duration(cores * coresEach / rate * 1e9 * kind.cost * math.Exp(kind.spread*(random.NormFloat64()-kind.spread/2)))
			if !kind.brief && time.Since(began) < 16*time.Second {
				reading = disks / (cores * coresEach / 2)
			}
			asking.Go(func() {
				ctx, ticket := nodes[i%2].Begin(t.Context(), "")
				defer ticket.Done()
				SetBrief(ctx, kind.brief)
				took := time.Hour
				if Admit(ctx, time.Second) == nil {
					var shares sync.WaitGroup
					for _, n := range nodes {
						shares.Go(func() { n.scan(t, cost, reading) })
					}
					shares.Wait()
					took = time.Since(asked)
				}
				mu.Lock()
				defer mu.Unlock()
				waits[kind.class] = append(waits[kind.class], took)
			})
		}
		asking.Wait()
	})
}

func TestWaitsInAModelOfTheStorm(t *testing.T) {
	if *stormSeeds == 0 {
		t.Skip("runs only with -storms, and takes minutes")
	}
	for _, c := range []struct{ cores, disks float64 }{{0.5, 0}, {0.7, 0}, {0.9, 0}, {0.5, 0.8}, {0.5, 1.1}} {
		waits := map[string][]time.Duration{}
		for seed := range *stormSeeds {
			playStorm(t, seed, c.cores, c.disks, waits)
		}
		p99 := func(class string) int64 {
			slices.Sort(waits[class])
			return waits[class][len(waits[class])*99/100].Milliseconds()
		}
		t.Logf("%+v: p99 of a week %d ms, of labels %d, of 90 days %d", c, p99("week"), p99("labels"), p99("90 days"))
		if c.cores <= 0.5 && c.disks < 1 && p99("week") > 75 {
			t.Error("a week misses its goal, though cores and disks have room")
		}
	}
}
