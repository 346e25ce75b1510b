package exporters

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/lacuna-archive/lacuna/model/scrape"
)

const cores = 32

// list collects the shapes of an exporter.
type list []shape

// add adds a series for each of some names, which are separated by spaces. pairs are labels' names and values.
func (l *list) add(prefix, names string, s shape, pairs ...string) {
	for pair := range slices.Chunk(pairs, 2) {
		s.labels = append(s.labels, scrape.Label{Name: pair[0], Value: pair[1]})
	}
	s.times, s.over = max(s.times, 1), max(s.over, 1)
	for name := range strings.FieldsSeq(names) {
		s.metric = prefix + name
		*l = append(*l, s)
	}
}

func constant(v float64) shape { return shape{kind: fixed, base: v} }

func rising(by float64) shape { return shape{kind: counter, base: by} }

// seconds is a counter of so many parts of a second.
func seconds(by, parts float64) shape { return shape{kind: counter, base: by * parts, over: parts} }

func drifting(around, spread float64) shape { return shape{kind: walk, base: around, spread: spread} }

// pages is a drifting number of bytes that is a multiple of 4,096.
func pages(bytes, spread float64) shape {
	return shape{kind: walk, base: bytes / 4096, spread: spread, times: 4096}
}

// nodeShapes follows a reply of node_exporter on 32 cores, with the sensors and file systems of a real worker, and one histogram.
func nodeShapes(machine string, r *rand.Rand) []shape {
	l := slices.Clone(commonNodeShapes)
	l.add("node_", "uname_info", constant(1), "domainname", "(none)", "machine", "x86_64", "nodename", machine,
		"release", fmt.Sprint("5.14.0-", 400+r.IntN(3)), "sysname", "Linux", "version", "#1 SMP")
	return l
}

var commonNodeShapes = func() (l list) {
	l.addProcessors()
	l.addMemory()
	l.addStorage()
	l.addNetwork()
	l.addKernel()
	l.addExporter()
	return l
}()

func (l *list) addProcessors() {
	for i := range cores {
		cpu := strconv.Itoa(i)
		for k, mode := range strings.Fields("user system idle iowait softirq irq nice steal") {
			l.add("node_cpu_", "seconds_total", shape{kind: core, base: float64(i), spread: float64(k), over: 100}, "cpu", cpu, "mode", mode)
		}
		l.add("node_cpu_", "guest_seconds_total", constant(0), "cpu", cpu, "mode", "user")
		l.add("node_cpu_", "guest_seconds_total", constant(0), "cpu", cpu, "mode", "nice")
		l.add("node_softnet_", "processed_total", rising(700), "cpu", cpu)
		l.add("node_softnet_", "times_squeezed_total", shape{kind: rare, base: 0.01}, "cpu", cpu)
		l.add("node_softnet_", "dropped_total", constant(0), "cpu", cpu)
	}
	for i := range cores + 2 {
		l.add("node_hwmon_", "temp_celsius", shape{kind: working, base: 35, spread: 35},
			"chip", fmt.Sprint("platform_coretemp_", i%2), "sensor", fmt.Sprint("temp", i/2+1))
	}
	for _, minutes := range []float64{1, 5, 15} {
		l.add("node_load", fmt.Sprint(minutes), shape{kind: load, spread: 0.4 / minutes, over: 100})
	}
}

func (l *list) addMemory() {
	bytes := func(names string, s shape) {
		l.add("node_memory_", strings.Join(strings.Fields(names), "_bytes ")+"_bytes", s)
	}
	bytes("MemTotal CommitLimit DirectMap1G DirectMap2M VmallocTotal", constant(128<<30))
	bytes("SwapTotal SwapFree DirectMap4k Hugepagesize Percpu", constant(8<<30))
	bytes("MemAvailable Committed_AS", pages(100<<30, 0.003))
	bytes("MemFree Active Active_anon Active_file AnonPages Cached Inactive Inactive_anon Inactive_file", pages(20<<30, 0.003))
	bytes(`AnonHugePages Buffers Dirty KReclaimable KernelStack Mapped Mlocked PageTables SReclaimable SUnreclaim Shmem Slab
		Unevictable VmallocUsed`, pages(200<<20, 0.003))
	bytes(`Bounce FileHugePages FilePmdMapped Hugetlb NFS_Unstable SecPageTables ShmemHugePages ShmemPmdMapped SwapCached VmallocChunk
		Writeback WritebackTmp Zswap Zswapped`, constant(0))
	l.add("node_memory_HugePages_", "Free Rsvd Surp Total", constant(0))
	l.add("node_vmstat_", "pgfault pgpgin pgpgout", rising(3e5))
	l.add("node_vmstat_", "pgmajfault", shape{kind: rare, base: 0.2})
	l.add("node_vmstat_", "oom_kill", shape{kind: rare, base: 0.0002})
	l.add("node_vmstat_", "pswpin pswpout", constant(0))
}

func (l *list) addStorage() {
	for _, disk := range []string{"sda", "nvme0n1"} {
		l.add("node_disk_", "read_bytes_total written_bytes_total", shape{kind: counter, base: 5e3, times: 4096}, "device", disk)
		l.add("node_disk_", "reads_completed_total writes_completed_total reads_merged_total writes_merged_total flush_requests_total", rising(400), "device", disk)
		l.add("node_disk_", `io_time_seconds_total io_time_weighted_seconds_total read_time_seconds_total write_time_seconds_total
			flush_requests_time_seconds_total`, seconds(4, 1000), "device", disk)
		l.add("node_disk_", "io_now discard_time_seconds_total discarded_sectors_total discards_completed_total discards_merged_total", constant(0), "device", disk)
		l.add("node_disk_", "info", constant(1), "device", disk, "major", "8", "minor", "0")
	}
	for i, mount := range []string{"/", "/boot", "/var", "/scratch", "/run"} {
		pairs := []string{"device", fmt.Sprint("/dev/sda", i+1), "fstype", "xfs", "mountpoint", mount}
		l.add("node_filesystem_", "avail_bytes free_bytes", pages(200<<30, 0.00002), pairs...)
		l.add("node_filesystem_", "files_free", drifting(1e7, 0.00002), pairs...)
		l.add("node_filesystem_", "size_bytes", constant(250<<30), pairs...)
		l.add("node_filesystem_", "files", constant(16<<20), pairs...)
		l.add("node_filesystem_", "device_error readonly", constant(0), pairs...)
	}
	for _, op := range []string{"read", "write"} {
		for le := range strings.FieldsSeq("0.001 0.0025 0.005 0.01 0.025 0.05 0.1 0.25 0.5 1.0 2.5 +Inf") {
			limit, _ := strconv.ParseFloat(le, 64)
			l.add("node_storage_latency_seconds_", "bucket", shape{kind: bucket, base: limit}, "le", le, "op", op)
		}
		l.add("node_storage_latency_seconds_", "count", shape{kind: bucket, base: math.Inf(1)}, "op", op)
		l.add("node_storage_latency_seconds_", "sum", shape{kind: latencies}, "op", op)
	}
}

func (l *list) addNetwork() {
	for device, bytes := range []float64{3e7, 1e5, 0} {
		pairs := []string{"device", []string{"eth0", "lo", "eth1"}[device]}
		l.add("node_network_", "receive_bytes_total transmit_bytes_total", rising(bytes), pairs...)
		l.add("node_network_", "receive_packets_total transmit_packets_total", rising(bytes/1000), pairs...)
		l.add("node_network_", "receive_drop_total", shape{kind: rare, base: bytes / 3e9}, pairs...)
		l.add("node_network_receive_", "compressed_total errs_total fifo_total frame_total multicast_total nohandler_total", constant(0), pairs...)
		l.add("node_network_transmit_", "carrier_total colls_total compressed_total drop_total errs_total fifo_total", constant(0), pairs...)
		l.add("node_network_", `address_assign_type carrier carrier_changes_total carrier_down_changes_total carrier_up_changes_total device_id
			dormant flags iface_id iface_link iface_link_mode info name_assign_type net_dev_group protocol_type up`, constant(1), pairs...)
		l.add("node_network_", "mtu_bytes transmit_queue_length", constant(1500), pairs...)
		l.add("node_network_", "speed_bytes", constant(1.25e9), pairs...)
	}
	l.add("node_netstat_", "IpExt_InOctets IpExt_OutOctets", rising(3e7))
	l.add("node_netstat_Tcp_", "InSegs OutSegs", rising(3e4))
	l.add("node_netstat_Tcp_", "ActiveOpens PassiveOpens OutRsts RetransSegs", rising(20))
	l.add("node_netstat_Tcp_", "CurrEstab", drifting(200, 0.01))
	l.add("node_netstat_", `Icmp6_InErrors Icmp6_InMsgs Icmp6_OutMsgs Icmp_InErrors Icmp_InMsgs Icmp_OutMsgs Ip6_InOctets Ip6_OutOctets Ip_Forwarding
		TcpExt_ListenDrops TcpExt_ListenOverflows TcpExt_SyncookiesFailed TcpExt_SyncookiesRecv TcpExt_SyncookiesSent TcpExt_TCPSynRetrans
		TcpExt_TCPTimeouts Tcp_InErrs`, constant(0))
	for _, protocol := range []string{"Udp_", "Udp6_"} {
		l.add("node_netstat_"+protocol, "InDatagrams InErrors NoPorts OutDatagrams RcvbufErrors SndbufErrors", constant(0))
	}
	l.add("node_sockstat_", "TCP_alloc TCP_inuse TCP_mem TCP_mem_bytes TCP_tw sockets_used", drifting(300, 0.01))
	l.add("node_sockstat_", `FRAG6_inuse FRAG6_memory FRAG_inuse FRAG_memory RAW6_inuse RAW_inuse TCP6_inuse TCP_orphan UDP6_inuse UDP_inuse
		UDP_mem UDP_mem_bytes`, constant(0))
	l.add("node_nf_conntrack_", "entries", drifting(3000, 0.01))
	l.add("node_nf_conntrack_", "entries_limit", constant(1<<18))
	l.add("node_nf_conntrack_stat_", "drop early_drop found ignore insert insert_failed invalid search_restart", constant(0))
}

func (l *list) addKernel() {
	l.add("node_", "boot_time_seconds", shape{kind: bootTime})
	l.add("node_", "time_seconds", shape{kind: clock})
	l.add("node_", "context_switches_total intr_total", rising(1e6))
	l.add("node_", "forks_total", rising(300))
	l.add("node_", "filefd_allocated", drifting(4000, 0.003))
	l.add("node_", "filefd_maximum", constant(1<<20))
	l.add("node_", "procs_running", shape{kind: working, base: 1, spread: cores})
	l.add("node_", "procs_blocked", drifting(1, 0))
	l.add("node_", "arp_entries entropy_available_bits entropy_pool_size_bits", constant(256))
	l.add("node_", "os_info os_version time_clocksource_current_info timex_sync_status", constant(1))
	l.add("node_", "selinux_enabled textfile_scrape_error time_zone_offset_seconds", constant(0))
	l.add("node_pressure_", "cpu_waiting_seconds_total io_stalled_seconds_total io_waiting_seconds_total", seconds(0.3, 1e6))
	l.add("node_pressure_", "memory_stalled_seconds_total memory_waiting_seconds_total", constant(0))
	l.add("node_timex_", "offset_seconds", shape{kind: noise, base: 2e4, over: 1e9})
	l.add("node_timex_", `estimated_error_seconds frequency_adjustment_ratio loop_time_constant maxerror_seconds pps_calibration_total pps_error_total
		pps_frequency_hertz pps_jitter_seconds pps_jitter_total pps_shift_seconds pps_stability_exceeded_total pps_stability_hertz status
		tai_offset_seconds tick_seconds`, constant(0))
}

// addExporter adds what the exporter says about itself.
func (l *list) addExporter() {
	for collector := range strings.FieldsSeq(`arp bcache bonding btrfs conntrack cpu cpufreq diskstats dmi edac entropy fibrechannel filefd filesystem
		hwmon infiniband ipvs loadavg mdadm meminfo netclass netdev netstat nfs nfsd nvme os powersupplyclass pressure rapl schedstat selinux
		sockstat softnet stat tapestats textfile thermal_zone time timex udp_queues uname vmstat watchdog xfs zfs`) {
		l.add("node_scrape_collector_", "duration_seconds", shape{kind: noise, base: 1e5, over: 1e9}, "collector", collector)
		l.add("node_scrape_collector_", "success", constant(1), "collector", collector)
	}
	for quantile := range strings.FieldsSeq("0 0.25 0.5 0.75 1") {
		l.add("go_", "gc_duration_seconds", shape{kind: walk, base: 3e4, spread: 0.001, over: 1e9}, "quantile", quantile)
	}
	l.add("go_", "gc_duration_seconds_count", rising(2))
	l.add("go_", "gc_duration_seconds_sum", seconds(1e-4, 1e9))
	l.add("go_", "goroutines threads info", constant(8))
	l.add("go_memstats_", "alloc_bytes_total frees_total mallocs_total", rising(2e5))
	l.add("go_memstats_", "alloc_bytes heap_alloc_bytes heap_objects next_gc_bytes", drifting(4e6, 0.003))
	l.add("go_memstats_", "heap_idle_bytes heap_inuse_bytes heap_released_bytes mspan_inuse_bytes stack_inuse_bytes", pages(8<<20, 0.003))
	l.add("go_memstats_", `buck_hash_sys_bytes gc_sys_bytes heap_sys_bytes lookups_total mcache_inuse_bytes mcache_sys_bytes mspan_sys_bytes
		other_sys_bytes stack_sys_bytes sys_bytes`, constant(1<<20))
	l.add("process_", "cpu_seconds_total", seconds(0.1, 100))
	l.add("process_", "resident_memory_bytes", pages(30<<20, 0.003))
	l.add("process_", "start_time_seconds", shape{kind: bootTime})
	l.add("process_", "max_fds open_fds virtual_memory_bytes virtual_memory_max_bytes", constant(1024))
	for _, code := range []string{"200", "500", "503"} {
		l.add("promhttp_metric_handler_", "requests_total", constant(0), "code", code)
	}
}

// gpuShapes follows NVIDIA's DCGM exporter on a machine with four GPUs.
func gpuShapes(machine string, r *rand.Rand) []shape {
	var l list
	for gpu := range 4 {
		pairs := []string{
			"Hostname", machine, "UUID", fmt.Sprintf("GPU-%016x%016x", r.Uint64(), r.Uint64()), "device", fmt.Sprint("nvidia", gpu),
			"gpu", strconv.Itoa(gpu), "modelName", []string{"A 80GB", "B 48GB"}[gpu/2],
		}
		l.add("DCGM_FI_DEV_", "GPU_TEMP MEMORY_TEMP", shape{kind: working, base: 30, spread: 45}, pairs...)
		l.add("DCGM_FI_DEV_", "POWER_USAGE", shape{kind: working, base: 60e3, spread: 300e3, over: 1000}, pairs...)
		l.add("DCGM_FI_DEV_", "GPU_UTIL MEM_COPY_UTIL", shape{kind: working, spread: 90}, pairs...)
		l.add("DCGM_FI_PROF_", "PIPE_TENSOR_ACTIVE DRAM_ACTIVE", shape{kind: working, spread: 4e5, over: 1e6}, pairs...)
		l.add("DCGM_FI_DEV_", "FB_USED", drifting(4e4, 0.001), pairs...)
		l.add("DCGM_FI_DEV_", "TOTAL_ENERGY_CONSUMPTION", rising(6e6), pairs...)
		l.add("DCGM_FI_DEV_", "SM_CLOCK MEM_CLOCK", constant(1410), pairs...)
		l.add("DCGM_FI_DEV_", "XID_ERRORS ENC_UTIL DEC_UTIL PCIE_REPLAY_COUNTER ROW_REMAP_FAILURE", constant(0), pairs...)
	}
	return l
}

// slurmShapes follows an exporter of a site's batch system, whose accounts and users come and go.
func slurmShapes(machines []string) []shape {
	var l list
	l.add("slurm_", `cpus_alloc cpus_idle gpus_alloc gpus_idle jobs_cancelled jobs_completing jobs_failed jobs_pending jobs_running jobs_timeout
		nodes_down nodes_drain nodes_idle nodes_mix scheduler_last_cycle scheduler_mean_cycle scheduler_queue_size scheduler_threads`, drifting(500, 0.02))
	l.add("slurm_", "cpus_total gpus_total nodes_total", constant(1600))
	for partition := range strings.FieldsSeq("short long gpu debug") {
		l.add("slurm_partition_", "cpus_allocated cpus_idle jobs_pending jobs_running", drifting(200, 0.02), "partition", partition)
	}
	const figures = "cpus_running gpus_running jobs_pending jobs_running fairshare"
	for i := range 20 {
		l.add("slurm_account_", figures, shape{kind: passing, base: 20, spread: 0.05}, "account", fmt.Sprint("account", i))
	}
	for i := range 60 {
		l.add("slurm_user_", figures, shape{kind: passing, base: 5, spread: 0.1}, "user", fmt.Sprint("user", i))
	}
	for _, machine := range machines {
		l.add("slurm_node_", "mem_alloc", drifting(6e4, 0.01), "node", machine)
		l.add("slurm_node_", "mem_total", constant(128e3), "node", machine)
	}
	return l
}
