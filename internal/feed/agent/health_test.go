package agent_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

func nodePreset(s *scraper) []string {
	specs, err := selection.Expand([]string{"node_exporter"})
	s.must(err)
	return specs
}

// nodePage has a load of 8 unless that collector has failed, 4 free bytes, and no bonds, which the machine lacks.
func nodePage(loadWorks bool) string {
	const rest = "node_memory_MemFree_bytes 4\nnode_scrape_collector_success{collector=\"bonding\"} 0\nnode_scrape_collector_success{collector=\"loadavg\"} "
	if loadWorks {
		return "node_load1 8\n" + rest + "1"
	}
	return rest + "0"
}

func TestAnExportersOwnWord(t *testing.T) {
	playScrapeStories(t, map[string]func(*scraper){
		"a collector that has worked is a hole while it fails, also after a restart without a link": func(s *scraper) {
			s.start(nodePreset(s)...)
			s.scrape(nodePage(false), nodePage(true), nodePage(false))
			s.Link.Down.Store(true)
			s.start(nodePreset(s)...)
			s.scrape(nodePage(false), nodePage(true))
			s.Link.Down.Store(false)
			s.expectTotals("node_load1", "0", "8", "?", "?", "8")
			s.expectTotals("node_memory_MemFree_bytes", "4", "4", "4", "4", "4")
			s.expectTotals("node_bonding_active", "0", "0", "0", "0", "0")
			s.expectTotals("up", "1", "1", "1", "1", "1")
		},
		"a new spool learns from the archive that a failing collector had worked": func(s *scraper) {
			const mounts = "\nnode_filesystem_device_error{mountpoint=\"/denied\"} 1\nnode_filesystem_device_error{mountpoint=\"/\"} "
			s.start(nodePreset(s)...)
			s.scrape(nodePage(true) + mounts + "0\nnode_filesystem_files{mountpoint=\"/\"} 5")
			s.spool.Drained()
			s.dir = s.TempDir()
			s.flags = func(cfg *spool.Config) { cfg.Replaces = true }
			s.Link.Down.Store(true)
			s.start(nodePreset(s)...)
			s.scrape(nodePage(false) + mounts + "1")
			s.Link.Down.Store(false)
			s.spool.Drained()
			time.Sleep(3 * scrapePeriod * time.Millisecond)
			s.scrape(nodePage(false) + mounts + "1")
			s.expectTotals("node_load1", "8", "?", "?")
			s.expectTotals("node_filesystem_files", "5", "?", "?")
			s.times = s.times[2:]
			s.expectTotalsOf("node_filesystem_files", `{mountpoint="/denied"}`, "0")
			s.expectTotals("node_bonding_active", "0")
			s.expectTotals("node_memory_MemFree_bytes", "4")
		},
		"a new spool learns from the archive that a silent exporter had Slurm": func(s *scraper) {
			s.start("slurm_cpus_total", "other")
			s.scrape("slurm_cpus_total 8\nother 1")
			s.spool.Drained()
			s.dir = s.TempDir()
			s.flags = func(cfg *spool.Config) { cfg.Replaces = true }
			s.start("slurm_cpus_total", "other")
			s.scrape("other 1", "other 1")
			s.expectTotals("slurm_cpus_total", "8", "?", "?")
		},
		"a health series counts though it is not selected": func(s *scraper) {
			s.start("node_load1")
			s.scrape(nodePage(true), nodePage(false))
			s.expectTotals("node_load1", "8", "?")
		},
		"a selector names its own health series": func(s *scraper) {
			s.start(`jobs,health=works{part="a,b"},min=0`, "users,error=errors", "other")
			page := "jobs 1\nusers 2\nother 3\nworks{part=\"a,b\"} %d\nworks{part=\"c\"} %d\nerrors %d"
			s.scrape(fmt.Sprintf(page, 1, 1, 0), fmt.Sprintf(page, 0, 1, 0), fmt.Sprintf(page, 1, 0, 1))
			s.expectTotals("jobs", "1", "?", "1")
			s.expectTotals("users", "2", "2", "?")
			s.expectTotals("other", "3", "3", "3")
		},
		"a sample whose own time is not the present is unknown": func(s *scraper) {
			s.start("jobs", "other")
			stopped := fmt.Sprint("other 1\njobs 8 ", s.nextTick()-1000)
			s.scrape(stopped, stopped, stopped, fmt.Sprint("other 1\njobs 8 ", time.Now().Add(time.Hour).UnixMilli()))
			s.expectTotals("jobs", "8", "8", "?", "?")
			s.expectTotals("other", "1", "1", "1", "1")
		},
	})
}

// An exporter's collector fails at times, and the source of a stamped series stops, while the agent is restarted and loses its link.
// Each total is right, and is unknown only where the exporter did not know it.
func TestBoundsHoldWhatATroubledExporterHad(t *testing.T) {
	stories := map[string]func(*scraper){}
	for n := range *lives / 3 {
		stories[fmt.Sprint(n)] = func(s *scraper) {
			random := rand.New(rand.NewPCG(31, n))
			s.start("node_load1", "jobs")
			var loads, jobs []string
			var works bool
			var stamp, stamped int64
			for tick := range 30 {
				switch random.IntN(8) {
				case 0:
					s.start("node_load1", "jobs")
				case 1:
					s.Link.Down.Store(tick > 0 && !s.Link.Down.Load())
				}
				works = tick == 0 || works != (random.IntN(4) == 0)
				if tick == 0 || random.IntN(3) == 0 {
					stamp, stamped = s.nextTick()-random.Int64N(1000), random.Int64N(9)
				}
				s.scrape(fmt.Sprint(nodePage(works), "\njobs ", stamped, " ", stamp))
				loads = append(loads, map[bool]string{true: "8", false: "?"}[works])
				jobs = append(jobs, map[bool]string{true: fmt.Sprint(stamped), false: "?"}[s.times[tick]-stamp <= scrapePeriod*3/2])
			}
			s.Link.Down.Store(false)
			s.expectTotals("node_load1", loads...)
			s.expectTotals("jobs", jobs...)
		}
	}
	playScrapeStories(t, stories)
}
