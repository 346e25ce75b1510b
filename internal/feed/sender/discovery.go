package sender

import (
	"context"
	"errors"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// A list of targets has the status "success" even if its sender has only just started, or cannot read its files. The sender's own metrics show that.

// Discovery is what a sender's metrics say of its search for targets. It is zero if it has none.
type Discovery struct {
	// Started is when its process was, and Loaded when it last took up its configuration.
	Started, Loaded time.Time
	// Failures counts the searches that have failed since the start, and IsBroken says that one cannot be made at all.
	Failures float64
	IsBroken bool
}

var failureCounter = regexp.MustCompile(`^(prometheus_sd|vm_promscrape_discovery)_(\w+_)?(failures|errors)_total$`)

func (r *Reader) readDiscovery(ctx context.Context) (d Discovery, _ error) {
	text, _, err := r.get(ctx, "/metrics", "")
	if errors.Is(err, statusError{"/metrics", http.StatusNotFound}) {
		return d, nil
	}
	for line := range strings.Lines(string(text)) {
		line = strings.TrimSpace(line)
		value, unreadable := strconv.ParseFloat(line[strings.LastIndexByte(line, ' ')+1:], 64)
		if unreadable != nil {
			continue
		}
		switch name := line[:max(strings.IndexAny(line, "{ "), 0)]; {
		case name == "process_start_time_seconds":
			d.Started = time.UnixMilli(int64(value * 1000))
		case name == "prometheus_config_last_reload_success_timestamp_seconds":
			d.Loaded = time.UnixMilli(int64(value * 1000))
		case name == "prometheus_sd_failed_configs" && value > 0 && strings.Contains(line, `"scrape"`):
			d.IsBroken = true
		case failureCounter.MatchString(name):
			d.Failures += value
		}
	}
	return d, err
}
