package health

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/model/scrape"
)

// judge returns the verdict on the scrape of time at, whose samples are parted by semicolons.
func judge(t *testing.T, record *Record, at int64, page string) Verdict {
	report := Report{Time: at, Target: map[string]string{"job": "a"}}
	var metrics []string
	for line := range strings.SplitSeq(page, "; ") {
		text, number, _ := strings.Cut(line, " ")
		parsed, err := parser.NewParser(parser.Options{}).ParseMetric(text)
		if err != nil {
			t.Fatal(err)
		}
		var own []scrape.Label
		parsed.DropReserved(func(name string) bool { return name == "__name__" }).Range(func(l labels.Label) { own = append(own, scrape.Label(l)) })
		sample, metric := scrape.Sample{}, parsed.Get("__name__")
		sample.Series, _ = scrape.NewSeries(metric, own...)
		sample.Value, _ = strconv.ParseFloat(number, 64)
		metrics = append(metrics, metric)
		if Known.Reads(metric) {
			report.Samples = append(report.Samples, sample)
		}
	}
	report.Metrics = slices.Values(metrics)
	return Known.Judge(report, record)
}

func TestWhatAFailureLeavesUnknown(t *testing.T) {
	node := func(collector string) [2]string {
		sign := `node_scrape_collector_success{collector="` + collector + `"} `
		return [2]string{sign + "1", sign + "0"}
	}
	const slurms = `slurm_exporter_collector_success{collector=`
	for _, c := range []struct {
		pages             [2]string
		unknown, complete string
	}{
		{node("loadavg"), "node_load1 node_load15", "node_memory_MemFree_bytes node_scrape_collector_success process_open_fds"},
		{node("meminfo"), "node_memory_MemFree_bytes", "node_memory_numa_Active"},
		{node("cpu"), "node_cpu_seconds_total node_cpu_core_throttles_total", "node_cpu_scaling_frequency_hertz"},
		{node("netdev"), "node_network_receive_bytes_total", "node_network_up node_network_transmit_queue_length"},
		{node("netclass"), "node_network_up node_network_carrier_changes_total", "node_network_receive_bytes_total"},
		{node("stat"), "node_procs_running node_boot_time_seconds", "node_processes_state"},
		{node("nfs"), "node_nfs_requests_total", "node_nfsd_requests_total"},
		{node("of_a_later_release"), "node_of_a_later_release_bytes", "node_load1"},
		{
			[2]string{"node_textfile_scrape_error 0", "node_textfile_scrape_error 1; node_load1 1; node_btrfs_info 1; node_nvme_wear 1; " + node("btrfs")[0]},
			"node_reboot_required node_btrfs_errors_total node_nvme_wear node_textfile_mtime_seconds jobs",
			"node_load1 node_btrfs_info node_textfile_scrape_error process_open_fds",
		},
		{[2]string{`node_textfile_scrape_error 1; node_textfile_mtime_seconds{file="a"} 5`, "node_textfile_scrape_error 1"}, "jobs", ""},
		{[2]string{`node_textfile_scrape_error 1; node_textfile_mtime_seconds{file="a"} 5`, `node_textfile_scrape_error 1; node_textfile_mtime_seconds{file="a"} 5`}, "", "jobs"},
		{
			[2]string{slurms + `"queue"} 1`, slurms + `"queue"} 0; ` + slurms + `"users"} 1; slurm_cpus_total 8; slurm_queue_running 0`},
			"slurm_queue_running slurm_jobs_pending slurm_of_a_fork", "slurm_cpus_total slurm_user_jobs_running slurm_exporter_collector_success node_load1",
		},
		{
			[2]string{slurms + `"new"} 1`, slurms + `"new"} 0; ` + slurms + `"cpus"} 1; slurm_jobs 0`},
			"slurm_jobs", "slurm_cpus_total",
		},
		{
			[2]string{`slurm_exporter_collect_timeout{collector="gpus"} 0`, `slurm_exporter_collect_timeout{collector="gpus"} 1; slurm_gpus_idle 0`},
			"slurm_gpus_idle", "slurm_exporter_collect_error",
		},
		{[2]string{"slurm_job_scrape_error 0", "slurm_job_scrape_error 1; slurm_mem_free 1"}, "slurm_user_cpu_alloc", "slurm_mem_free slurm_job_scrape_error"},
		{[2]string{"slurm_cpus_total 8; slurm_jobs 1", "go_threads 1"}, "slurm_cpus_total slurm_jobs", "go_threads"},
		{[2]string{"slurm_cpus_total 8; slurm_jobs 1", "slurm_cpus_total 8"}, "", "slurm_jobs"},
	} {
		record := new(Record)
		first, _, failed := judge(t, record, 1, c.pages[1]), judge(t, record, 2, c.pages[0]), judge(t, record, 3, c.pages[1])
		if again := judge(t, record, 1, c.pages[1]); len(first.Failures) > 0 || len(again.Failures) > 0 {
			t.Errorf("%s is a failure before the collector has worked: %v, %v", c.pages[1], first, again)
		}
		var series []scrape.Series
		for _, f := range failed.Failures {
			sample, _ := f.Sample()
			series = append(series, sample.Series)
		}
		if err := scrape.CheckFailures(series); err != nil && c.unknown != "" {
			t.Fatal(err)
		}
		for _, metric := range strings.Fields(c.unknown + " " + c.complete) {
			if got := failed.Covers(metric); got != slices.Contains(strings.Fields(c.unknown), metric) {
				t.Errorf("after %s, whether %s is unknown is %v", c.pages[1], metric, got)
			}
		}
	}
}

func TestACountOfErrorsTellsOfAFailureOnlyWhenItChanges(t *testing.T) {
	record, got := new(Record), ""
	for i, count := range []int{3, 3, 4, 5, 5, 0, 0, 1} {
		got += fmt.Sprint(len(judge(t, record, int64(i+1), fmt.Sprint("slurm_node_scrape_error ", count)).Causes))
	}
	if got != "00110001" {
		t.Errorf("the failures are %s", got)
	}
}

func TestOnlyTheFileSystemThatHasFailedIsUnknown(t *testing.T) {
	const root, denied = `node_filesystem_device_error{mountpoint="/"} 0; `, `node_filesystem_device_error{mountpoint="/run/user"} 1; `
	record := new(Record)
	judge(t, record, 1, root+denied+`node_filesystem_device_error{mountpoint="/home"} 0`)
	for i := range 1000 {
		judge(t, record, 2, fmt.Sprintf(`node_filesystem_device_error{mountpoint="/home"} 1; node_filesystem_device_error{mountpoint="/pod/%d"} 0`, i))
	}
	got := judge(t, record, 3, root+denied+`node_filesystem_device_error{mountpoint="/home",device_error="stale"} 1`)
	if len(got.Failures) > 0 || len(got.Unknown) != 5 || got.Unknown[0].String() != `node_filesystem_size_bytes{mountpoint="/home"}` {
		t.Errorf("got %v", got)
	}
	if len(record.Collectors) > 300 {
		t.Errorf("the record has %.200q", slices.Sorted(maps.Keys(record.Collectors)))
	}
}

func TestACollectorThatIsNotKnownSparesThePlainStreamsOfKnownOnes(t *testing.T) {
	for collector, want := range map[string][3]bool{
		"energy": {false, false, true}, "jobs": {false, true, true}, "cpus": {true, false, false}, "": {true, true, true},
	} {
		for i, metric := range []string{"slurm_cpus_total", "slurm_jobs_running", "slurm_watts"} {
			if got := Disowns("slurm_exporter_collector_success", func(string) string { return collector }, 0, metric); got != want[i] {
				t.Errorf("whether %q disowns %s is %v", collector, metric, got)
			}
		}
	}
}
