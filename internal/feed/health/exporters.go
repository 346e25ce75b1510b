package health

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/model/scrape"
)

const fileSystemError, textFileError, textFileTime = "node_filesystem_device_error", "node_textfile_scrape_error", "node_textfile_mtime_seconds"

// Known has the health series of node_exporter and of Slurm's exporters. They apply whichever series are selected.
var Known = Checks{
	{Metric: "node_scrape_collector_success", Kind: Success, by: "collector", Doubt: doubtNodeCollector},
	{Metric: textFileError, Kind: Error, Doubt: doubtTextFiles},
	{Metric: textFileTime, Kind: presence, by: "file"},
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

// nodeMetrics has the patterns of collectors, after node_. Any other gives node_NAME and node_NAME_*.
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

// doubtTextFiles takes the file that could not be read to have had any metric, even one that other files have too. It spares
// those that the scrape has from another collector. Text files often have names that begin like a collector's.
func doubtTextFiles(v *Verdict, _ Collector) {
	listed := scrape.Failure{Pattern: "node_(filesystem_.+|" + strings.Join(slices.Sorted(maps.Values(nodeMetrics)), "|") + ")"}
	isCollected := func(metric string) bool {
		return listed.Covers(metric) || slices.ContainsFunc(v.working, func(name string) bool {
			return name != "textfile" && nodeMetrics[name] == "" && strings.HasPrefix(metric+"_", "node_"+name+"_")
		})
	}
	const own = "(go|process|promhttp)_.+|node_(exporter_build_info|scrape_collector_.+|textfile_scrape_error)|"
	v.Fail(scrape.Failure{Cause: "textfile", Pattern: ".+", Except: own + cmp.Or(v.present(isCollected), listed.Pattern)})
}

// lacksTextFile tells whether a scrape lacks a text file that had been read before. One that is broken for good hides no other.
func lacksTextFile(r Report, record *Record) bool {
	read := map[string]bool{}
	for _, sample := range r.Samples {
		read[sample.Series.Metric()+" "+sample.Series.Label("file")] = true
	}
	for key := range record.Collectors {
		if strings.HasPrefix(key, textFileTime) && !read[key] && record.hadWorked(key, r.Time) {
			return true
		}
	}
	return false
}

func isFleeting(key string) bool {
	return strings.HasPrefix(key, fileSystemError) || strings.HasPrefix(key, textFileTime)
}

var fileSystemFigures = []string{"size_bytes", "free_bytes", "avail_bytes", "files", "files_free"}

// doubtFileSystem leaves the machine's other file systems complete, since the labels of this one's series are known.
func doubtFileSystem(v *Verdict, c Collector) {
	var labels []scrape.Label
	for name, value := range c.Series.Labels() {
		if name != "device_error" { // it has the message, and is empty on a series with a value
			labels = append(labels, scrape.Label{Name: name, Value: value})
		}
	}
	for _, figure := range fileSystemFigures {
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
	v.Fail(slurmFailure(c.Name, v.slurmsWorking()))
	if slurmMetrics[c.Name] != "" {
		doubtAbsentSlurm(v, c)
	}
}

// slurmFailure returns a collector's metrics. One that is not known may have any but those of a pattern.
func slurmFailure(collector, spared string) scrape.Failure {
	if own, known := slurmMetrics[collector]; known {
		return scrape.Failure{Cause: collector, Pattern: slurmPrefix + own}
	}
	return scrape.Failure{Cause: collector, Pattern: slurmPrefix + ".+", Except: spared}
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
	v.Fail(scrape.Failure{Cause: "slurm", Pattern: slurmPrefix + ".+", Except: v.slurmsWorking() + "|" + v.present(isSlurms)})
}

func isSlurms(metric string) bool { return strings.HasPrefix(metric, slurmPrefix) }

// MayDisown tells whether a metric can be either of those that [Disowns] is given.
func MayDisown(metric string) bool { return isSlurms(metric) }

// Disowns tells whether one sample of the metric sign says that the value which its scrape has of another metric is no
// measurement. That holds whether or not the collector has ever worked.
func Disowns(sign string, label func(name string) string, value float64, metric string) bool {
	collector, hasFailed := FailedOfSlurm(sign, label, value)
	return hasFailed && CollectorGives(collector, metric)
}

// FailedOfSlurm tells whether one sample of the metric sign says that a collector of Slurm has failed, and names that.
func FailedOfSlurm(sign string, label func(name string) string, value float64) (collector string, hasFailed bool) {
	for _, c := range Known {
		if c.Metric == sign && isSlurms(sign) && c.Kind != errorCount && !c.works(value, 0, "", nil) {
			return label(c.by), true
		}
	}
	return "", false
}

// CollectorGives tells whether a metric is one of a collector of Slurm. A collector that is not known spares the metrics of
// those that are, unless they have its name.
func CollectorGives(collector, metric string) bool {
	spared := slurmsOwn
	if !strings.Contains(metric, collector) {
		spared += "|" + slurmPrefix + "(" + strings.Join(slices.Sorted(maps.Values(slurmMetrics)), "|") + ")"
	}
	return slurmFailure(collector, spared).Covers(metric)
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
		hasWord = hasWord || isSlurms(sample.Series.Metric())
	}
	h, t := record.Collectors[key], v.report.Time
	isSelected := v.report.Selectors != nil && v.report.Selectors.MaySelect(slurmPrefix)
	if hasWord || v.report.Metrics == nil || !isSelected && !record.hadWorked(key, t) {
		return false
	}
	switch hadSpoken := h.Spoke != 0 && h.Spoke <= t; {
	case slices.ContainsFunc(slices.Collect(v.report.Metrics), isSlurms):
		if !hadSpoken {
			h.Spoke = t
			record.set(key, h)
		}
	case h.isUnheardOf():
		h.Question = v.questionAboutSlurm(hadSpoken)
		record.set(key, h)
	case record.hadWorked(key, t):
		v.Causes = append(v.Causes, key)
		return true
	case h.HadJobs && !hadSpoken && !v.selectsGauge():
		v.Causes = append(v.Causes, key+" (if it has only those of jobs, and its machine is idle, select "+slurmsGauges[0]+" too)")
		return true
	}
	return false
}

// selectsGauge tells whether the archive would have one of slurmsGauges, if the target gave it.
func (v *Verdict) selectsGauge() bool {
	return slices.ContainsFunc(slurmsGauges, func(metric string) bool {
		series, _ := scrape.NewSeries(metric) // it is a valid name
		return len(v.report.Selectors.Names(series, v.report.Target)) > 0
	})
}
