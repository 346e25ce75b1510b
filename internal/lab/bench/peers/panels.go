package peers

// panel is a question of a dashboard. In its text, SCOPE stands for the matcher that selects a machine or a site,
// and WINDOW for the window that Grafana would give a rate. A look-up's text is its selector, if it has one.
type panel struct{ title, text string }

// panelSet is all that is asked in one comparison.
type panelSet struct {
	// many are asked of a site and of all sites.
	many, machine, rules []panel
	// lookUps have their endpoints for titles.
	lookUps []panel
}

const idle = `node_cpu_seconds_total{mode="idle",SCOPE}`

// tuned is the set to work with.
var tuned = panelSet{
	many: []panel{
		{"sum of rates by mode", `sum by (mode) (rate(node_cpu_seconds_total{SCOPE}[WINDOW]))`},
		{"busy share by machine", `1 - avg by (instance) (rate(` + idle + `[WINDOW]))`},
		{"irate by machine", `sum by (instance) (irate(node_cpu_seconds_total{mode!="idle",SCOPE}[5m]))`},
		{"hottest core", `max by (instance) (rate(node_cpu_seconds_total{mode="user",SCOPE}[WINDOW]))`},
		{"rate times 8 inside a sum", `sum by (site) (rate(node_network_receive_bytes_total{SCOPE}[WINDOW]) * 8)`},
		{"topk of rates", `topk(10, rate(node_network_receive_bytes_total{device="eth0",SCOPE}[WINDOW]))`},
		{"topk of a gauge", `topk(10, node_load1{SCOPE})`},
		{"quantile of a gauge", `quantile(0.95, node_hwmon_temp_celsius{SCOPE})`},
		{"quantile of rates", `quantile by (site) (0.9, rate(` + idle + `[WINDOW]))`},
		{"histogram_quantile", `histogram_quantile(0.99, sum by (le, op) (rate(node_storage_latency_seconds_bucket{SCOPE}[WINDOW])))`},
		{"histogram_quantile by machine", `histogram_quantile(0.99, rate(node_storage_latency_seconds_bucket{op="read",SCOPE}[WINDOW]))`},
		{"count by", `count by (release) (node_uname_info{SCOPE})`},
		{"count of cores", `count(count by (instance, cpu) (node_cpu_seconds_total{SCOPE}))`},
		{"count of a filter", `count(node_hwmon_temp_celsius{SCOPE} > 65)`},
		{"machines up", `sum by (site) (up{job="node",SCOPE})`},
		{"gauge by machine", `node_load1{SCOPE}`},
		{"sum of a gauge", `sum by (site) (node_memory_MemAvailable_bytes{SCOPE})`},
		{"max of a gauge", `max by (instance) (node_hwmon_temp_celsius{SCOPE})`},
		{"ratio of gauges", `1 - node_memory_MemAvailable_bytes{SCOPE} / node_memory_MemTotal_bytes{SCOPE}`},
		{"full file systems", `max by (instance) (1 - node_filesystem_avail_bytes{SCOPE} / node_filesystem_size_bytes{SCOPE})`},
		{"join with group_left", `sum by (release) (node_load1{SCOPE} * on (instance) group_left (release) node_uname_info{SCOPE})`},
		{"join of rates", `avg by (release) (rate(` + idle + `[WINDOW]) * on (instance) group_left (release) node_uname_info{SCOPE})`},
		{"load by core", `node_load1{SCOPE} / count without (cpu, mode) (` + idle + `)`},
		{"subquery", `max_over_time(sum by (site) (rate(` + idle + `[5m]))[1h:5m])`},
		{"avg_over_time", `avg by (site) (avg_over_time(node_hwmon_temp_celsius{SCOPE}[1h]))`},
		{"max_over_time", `max_over_time(node_load1{SCOPE}[1h])`},
		{"quantile_over_time", `avg(quantile_over_time(0.95, node_load1{SCOPE}[1h]))`},
		{"increase over an hour", `sum by (site) (increase(node_network_transmit_bytes_total{SCOPE}[1h]))`},
		{"predict_linear", `predict_linear(node_filesystem_avail_bytes{mountpoint="/",SCOPE}[6h], 86400)`},
		{"changes", `sum(changes(node_boot_time_seconds{SCOPE}[1h]))`},
		{"GPU use by model", `avg by (modelName) (DCGM_FI_DEV_GPU_UTIL{SCOPE})`},
		{"jobs by account", `sum by (account) (slurm_account_jobs_running{SCOPE})`},
	},
	machine: []panel{
		{"busy share", `100 * (1 - avg(rate(` + idle + `[WINDOW])))`},
		{"modes", `sum by (mode) (irate(node_cpu_seconds_total{SCOPE}[WINDOW])) / scalar(count(count by (cpu) (node_cpu_seconds_total{SCOPE})))`},
		{"load", `node_load5{SCOPE}`},
		{"used memory", `node_memory_MemTotal_bytes{SCOPE} - node_memory_MemFree_bytes{SCOPE} - node_memory_Cached_bytes{SCOPE} - node_memory_Buffers_bytes{SCOPE}`},
		{"dirty memory", `node_memory_Dirty_bytes{SCOPE}`},
		{"traffic", `rate(node_network_receive_bytes_total{SCOPE}[WINDOW]) * 8`},
		{"errors", `irate(node_network_transmit_errs_total{SCOPE}[WINDOW])`},
		{"disk waits", `rate(node_disk_read_time_seconds_total{SCOPE}[WINDOW]) / rate(node_disk_reads_completed_total{SCOPE}[WINDOW])`},
		{"file systems", `100 - 100 * node_filesystem_avail_bytes{fstype!="tmpfs",SCOPE} / node_filesystem_size_bytes{fstype!="tmpfs",SCOPE}`},
		{"sensors", `node_hwmon_temp_celsius{SCOPE}`},
		{"context switches", `rate(node_context_switches_total{SCOPE}[WINDOW])`},
		{"uptime", `node_time_seconds{SCOPE} - node_boot_time_seconds{SCOPE}`},
	},
	rules: []panel{
		{"down", `up == 0`},
		{"little memory", `node_memory_MemAvailable_bytes / node_memory_MemTotal_bytes < 0.4`},
		{"busy processors", `1 - avg without (cpu) (rate(node_cpu_seconds_total{mode="idle"}[5m])) > 0.9`},
		{"full file system", `node_filesystem_avail_bytes / node_filesystem_size_bytes < 0.41 and node_filesystem_readonly == 0`},
		{"filling file system", `predict_linear(node_filesystem_avail_bytes{fstype="xfs"}[1h], 4 * 3600) < 0`},
		{"dropped packets", `rate(node_network_receive_drop_total[2m]) / rate(node_network_receive_packets_total[2m]) > 0.01`},
		{"killed for memory", `increase(node_vmstat_oom_kill[30m]) > 0`},
		{"hot, with its name", `(node_hwmon_temp_celsius > 71) * on (instance) group_left (nodename) node_uname_info`},
		{"clock", `min_over_time(node_timex_sync_status[5m]) == 0 and node_timex_maxerror_seconds >= 16`},
		{"a metric that none has", `node_md_disks{state="failed"} > 0`},
		{"recorded use of cores", `sum by (site, mode) (rate(node_cpu_seconds_total[5m]))`},
		{"long queue", `slurm_partition_jobs_pending > 180`},
	},
	lookUps: []panel{
		{"labels", ``},
		{"labels", `node_cpu_seconds_total`},
		{"label/__name__/values", ``},
		{"label/__name__/values", `{SCOPE}`},
		{"label/job/values", `node_uname_info`},
		{"label/instance/values", `node_uname_info{job="node"}`},
		{"label/instance/values", ``},
		{"label/device/values", `node_disk_io_now{SCOPE}`},
		{"label/mode/values", `node_cpu_seconds_total`},
		{"series", `node_uname_info`},
	},
}
