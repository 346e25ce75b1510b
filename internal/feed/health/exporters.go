package health

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/lacuna-archive/lacuna/model/scrape"
)

const fileSystemError = "node_filesystem_device_error"

// Known has the health series of node_exporter and of Slurm's exporters. They apply whichever series are selected.
var Known = Checks{
	{Metric: "node_scrape_collector_success", Kind: Success, by: "collector", Doubt: doubtNodeCollector},
	{Metric: "node_textfile_scrape_error", Kind: Error, Doubt: doubtTextFiles},
	{Metric: fileSystemError, Kind: Error, by: "mountpoint", Doubt: doubtFileSystem},

	{Metric: "slurm_up", Kind: Success, Doubt: doubtSlurmCollector},
	{Metric: "slurm_exporter_collector_success", Kind: Success, by: "collector", Doubt: doubtSlurmCollector},
	{Metric: "slurm_exporter_scrape_success", Kind: Success, by: "endpoint", Doubt: doubtSlurmCollector},
	{Metric: "slurm_exporter_collect_error", Kind: Error, by: "collector", Doubt: doubtSlurmCollector},
	{Metric: "slurm_exporter_collect_timeout", Kind: Error, by: "collector", Doubt: doubtSlurmCollector},
	{Metric: "slurm_job_scrape_error", Kind: errorCount, Doubt: doubtAbsentSlurm},
	{Metric: "slurm_node_scrape_error", Kind: errorCount, Doubt: doubtAbsentSlurm},
	{Metric: "slurm_diag_scrape_error", Kind: errorCount, Doubt: doubtAbsentSlurm},
	{Metric: "slurm_lic_scrape_error", Kind: errorCount, Doubt: doubtAbsentSlurm},
	{Metric: "slurm_account_scrape_error", Kind: errorCount, Doubt: doubtAbsentSlurm},
	{Metric: "slurm_account_collect_error", Kind: errorCount, Doubt: doubtAbsentSlurm},
}

// plainNodeCollectors give the metrics node_NAME and node_NAME_*. So is any taken to that is not listed.
const plainNodeCollectors = "arp|bcache|bcachefs|bonding|btrfs|buddyinfo|cgroups|cpu_vulnerabilities|dmi|dmmultipath|drbd|drm|edac|entropy|" +
	"ethtool|fibrechannel|filefd|filesystem|hwmon|infiniband|interrupts|ipvs|kernel_hung|ksmd|lnstat|logind|mountstats|netstat|nfs|nfsd|ntp|" +
	"nvme|os|pcidevice|perf|pressure|processes|qdisc|rapl|resctrl|schedstat|selinux|slabinfo|sockstat|softirqs|softnet|supervisord|swap|" +
	"sysctl|systemd|time|timex|udp_queues|uname|vmstat|watchdog|wifi|xfrm|xfs|zfs|zoneinfo"

// nodeMetrics has the patterns of the other collectors, after node_.
var nodeMetrics = map[string]string{
	"boottime":         "boot_time_seconds",
	"conntrack":        "nf_conntrack_.+",
	"cpu":              "cpu_(seconds_total|guest_seconds_total|(bug_|flag_)?info|.+_throttles_total|isolated|online|frequency_hertz)",
	"cpufreq":          "cpu_(frequency|scaling)_.+",
	"diskstats":        "disk_.+",
	"loadavg":          "load[0-9]+",
	"mdadm":            "md_(blocks.*|degraded|disks.*|raid_disks|state)",
	"meminfo":          "memory_[^n].*",
	"meminfo_numa":     "memory_numa_.+",
	"netclass":         "network_(.+_type|carrier.*|device_id|dormant|flags|iface_.+|info|mtu_bytes|net_dev_group|speed_bytes|transmit_queue_length|up)",
	"netdev":           "network_((receive|transmit)_.+_total|address_info)",
	"network_route":    "network_route.+",
	"nvmesubsystem":    "nvme.+",
	"powersupplyclass": "power_supply_.+",
	"runit":            "service_.+",
	"stat":             "(boot_time_seconds|context_switches_total|forks_total|intr_total|procs_.+|softirqs_total)",
	"tapestats":        "tape_.+",
	"tcpstat":          "tcp_connection_states",
	"thermal_zone":     "(thermal_zone|cooling_device)_.+",
}

func doubtNodeCollector(v *Verdict, c Collector) {
	if c.Name == "textfile" {
		doubtTextFiles(v, c)
		return
	}
	v.Fail(scrape.Failure{Cause: c.Name, Pattern: "node_" + cmp.Or(nodeMetrics[c.Name], regexp.QuoteMeta(c.Name)+"(_.+)?")})
}

// nodesOwn matches all that node_exporter gives without any text file.
var nodesOwn = sync.OnceValue(func() string {
	return "(go|process|promhttp)_.+|node_(exporter_build_info|scrape_collector_.+|textfile_scrape_error|(" + plainNodeCollectors + ")(_.+)?|" +
		strings.Join(slices.Sorted(maps.Values(nodeMetrics)), "|") + ")"
})

// doubtTextFiles takes the file that could not be read to have had any other metric, even one that other files have too.
func doubtTextFiles(v *Verdict, _ Collector) {
	v.Fail(scrape.Failure{Cause: "textfile", Pattern: ".+", Except: nodesOwn()})
}

func isFileSystem(key string) bool { return strings.HasPrefix(key, fileSystemError) }

// doubtFileSystem leaves the machine's other file systems complete, since the labels of this one's series are known.
func doubtFileSystem(v *Verdict, c Collector) {
	var labels []scrape.Label
	for name, value := range c.Series.Labels() {
		if name != "device_error" { // it has the message, and is empty on a series with a value
			labels = append(labels, scrape.Label{Name: name, Value: value})
		}
	}
	for _, figure := range []string{"size_bytes", "free_bytes", "avail_bytes", "files", "files_free"} {
		if series, err := scrape.NewSeries("node_filesystem_"+figure, labels...); err == nil {
			v.Unknown = append(v.Unknown, series)
		}
	}
}

const (
	slurmPrefix = "slurm_"
	// slurmsOwn matches what Slurm's exporters say of themselves.
	slurmsOwn = "slurm_(up|exporter_.+|.+_(scrape|collect)_(error|duration))"
)

// slurmMetrics has the patterns of the collectors of several exporters, after slurm_.
var slurmMetrics = map[string]string{
	"accounts":          "account_(cpus|gpus|jobs).*",
	"cpus":              "cpus.*",
	"drain_reason":      "node_drain_.+",
	"fairshare":         "(account|user)_fairshare.*",
	"gpus":              "gpus.*",
	"info":              "info",
	"license":           "license.*",
	"licenses":          "license.*",
	"node":              "node_(cpu|gres|mem|status).*",
	"nodes":             "(nodes.*|node_(down|feature.*|state_info))",
	"partition_cpu":     "partition_cpu.*",
	"partition_gpu":     "partition_gpu.*",
	"partition_jobs":    "partition_jobs.*",
	"partition_node":    "partition_node.*",
	"partitions":        "partition.*",
	"queue":             "(queue|jobs|cores).*",
	"reservation_nodes": "reservation_nodes_.+",
	"reservations":      "reservation_(info|.+_count|.+_seconds)",
	"sacct_efficiency":  "(job|sacct)_.+",
	"scheduler":         "(scheduler|rpc|user_rpc)_.+",
	"slurmdbd":          "dbd_.+",
	"users":             "user_(cpus|gpus|jobs).*",
}

// doubtSlurmCollector doubts the samples that the scrape has of the collector too, since some exporters give zeros.
func doubtSlurmCollector(v *Verdict, c Collector) {
	own, known := slurmMetrics[c.Name]
	if !known {
		v.Fail(scrape.Failure{Cause: c.Name, Pattern: slurmPrefix + ".+", Except: v.slurmsWorking()})
		return
	}
	v.Fail(scrape.Failure{Cause: c.Name, Pattern: slurmPrefix + own})
	doubtAbsentSlurm(v, c)
}

// slurmsWorking returns a pattern for the metrics of the collectors that work.
func (v *Verdict) slurmsWorking() string {
	working := slurmsOwn
	for _, name := range slices.Compact(slices.Sorted(slices.Values(v.working))) {
		if own, known := slurmMetrics[name]; known {
			working += "|" + slurmPrefix + own
		}
	}
	return working
}

// doubtAbsentSlurm doubts each metric that the scrape lacks, unless its collector works. There are many exporters, whose
// collectors have the same names and other metrics.
func doubtAbsentSlurm(v *Verdict, _ Collector) {
	const longest = 8 << 10 // of the list, beyond which all are in doubt
	except := v.slurmsWorking()
	if present := strings.Join(v.slurmsPresent(), "|"); present != "" && len(present) <= longest {
		except += "|" + slurmPrefix + "(" + present + ")"
	}
	v.Fail(scrape.Failure{Cause: "slurm", Pattern: slurmPrefix + ".+", Except: except})
}

// slurmsPresent returns a pattern for each of Slurm's metrics that the scrape has, after slurm_.
func (v *Verdict) slurmsPresent() []string {
	present := map[string]bool{}
	for metric := range v.report.Metrics {
		if name, isSlurms := strings.CutPrefix(metric, slurmPrefix); isSlurms {
			present[regexp.QuoteMeta(name)] = true
		}
	}
	return slices.Sorted(maps.Keys(present))
}

// slurmsGauges are metrics that an exporter gives for as long as it reaches Slurm, even of an idle cluster.
var slurmsGauges = []string{"slurm_cpus_total", "slurm_nodes_total", "slurm_nodes_idle", "slurm_scheduler_threads"}

// showsSlurmsSilence is for the exporters that have no health series, and give none of Slurm's metrics when they fail.
func (v *Verdict) showsSlurmsSilence(record *Record) bool {
	key, hasWord := "any slurm_ metric of "+v.report.Target["job"]+" at "+v.report.Target["instance"], false
	for _, sample := range v.report.Samples {
		if slices.Contains(slurmsGauges, sample.Series.Metric()) {
			record.noteWorking(key, v.report.Time)
		}
		hasWord = hasWord || strings.HasPrefix(string(sample.Series), slurmPrefix)
	}
	if hasWord || v.report.Metrics == nil || !record.hadWorked(key, v.report.Time) || len(v.slurmsPresent()) > 0 {
		return false
	}
	v.Causes = append(v.Causes, key)
	return true
}
