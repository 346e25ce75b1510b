package sender

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/relabel"
	"go.yaml.in/yaml/v4"
)

// settings is what matters of a sender's configuration.
type settings struct {
	Global struct {
		ExternalLabels map[string]string `yaml:"external_labels"`
		// EvaluationInterval is always shown by Prometheus, and never by vmagent.
		EvaluationInterval string `yaml:"evaluation_interval"`
	} `yaml:"global"`
	// Routes has the remote_write entries that may lead to the receiver.
	Routes []route `yaml:"remote_write"`
	// isHidden says that other filters than theirs may apply.
	isHidden bool
}

type route struct {
	URL     string            `yaml:"url"`
	Filters []*relabel.Config `yaml:"write_relabel_configs"`
}

func parseSettings(text, receiverPort string) (*settings, error) {
	var s settings
	if err := yaml.Load([]byte(text), &s); err != nil {
		return nil, fmt.Errorf("its configuration cannot be read: %w", err)
	}
	for _, r := range s.Routes {
		for _, filter := range r.Filters {
			if filter == nil || filter.Validate(model.UTF8Validation) != nil {
				return nil, fmt.Errorf("its write_relabel_configs for %s cannot be read", r.port())
			}
		}
	}
	// If none names the receiver's port, a proxy may be in between, behind any of them.
	direct := slices.DeleteFunc(slices.Clone(s.Routes), func(r route) bool { return r.port() != receiverPort })
	if len(direct) > 0 {
		s.Routes = direct
	} else {
		s.isHidden = len(s.Routes) > 1 && slices.ContainsFunc(s.Routes, func(r route) bool { return len(r.Filters) > 0 })
	}
	return &s, nil
}

func (r route) port() string {
	address, err := url.Parse(r.URL)
	if err != nil {
		return ""
	}
	return cmp.Or(address.Port(), map[string]string{"http": "80", "https": "443"}[address.Scheme])
}

func (s *settings) isPrometheus() bool { return s.Global.EvaluationInterval != "" }

// readFlags adds what vmagent has on its command line. It names only the files of its filters.
func (r *Reader) readFlags(ctx context.Context, s *settings) error {
	text, _, err := r.get(ctx, "/flags", "")
	s.Routes, s.isHidden = []route{{}}, false
	for line := range strings.Lines(string(text)) {
		name, quoted, _ := strings.Cut(strings.TrimSpace(line), "=")
		value, _ := strconv.Unquote(quoted) // all values are quoted
		switch lower := strings.ToLower(name); {
		case name == "-remoteWrite.label":
			for pair := range strings.SplitSeq(value, ",") {
				label, given, _ := strings.Cut(strings.Trim(pair, `"`), "=")
				s.Routes[0].Filters = append(s.Routes[0].Filters, setLabel(label, given))
			}
		case strings.Contains(lower, "relabelconfig"), strings.Contains(lower, "streamaggr"), strings.Contains(lower, "shardbyurl"), strings.HasSuffix(name, "Series"):
			s.isHidden = true
		}
	}
	return err
}

func setLabel(name, value string) *relabel.Config {
	filter := relabel.DefaultRelabelConfig
	filter.TargetLabel, filter.Replacement, filter.NameValidationScheme = name, strings.ReplaceAll(value, "$", "$$"), model.UTF8Validation
	return &filter
}

// externalNames returns the names of the external labels, and of the labels that a filter sets.
func (s *settings) externalNames() []string {
	names := slices.Collect(maps.Keys(s.Global.ExternalLabels))
	for _, r := range s.Routes {
		for _, filter := range r.Filters {
			if filter.TargetLabel != "" {
				names = append(names, filter.TargetLabel)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

func (s *settings) filtering() Filtering {
	drops := func(filter *relabel.Config) bool {
		return slices.Contains([]relabel.Action{relabel.Keep, relabel.Drop, relabel.KeepEqual, relabel.DropEqual}, filter.Action) ||
			filter.TargetLabel == model.MetricNameLabel
	}
	switch {
	case s.isHidden:
		return Hidden
	case slices.ContainsFunc(s.Routes, func(r route) bool { return slices.ContainsFunc(r.Filters, drops) }):
		return DropsSome
	}
	return DropsNone
}

// sentAs returns the labels with which a series is sent, or nil if it is not sent under its name.
func (s *settings) sentAs(metric string, stored map[string]string) map[string]string {
	all := map[string]string{model.MetricNameLabel: metric}
	maps.Copy(all, s.Global.ExternalLabels)
	maps.Copy(all, stored)
	for _, r := range s.Routes {
		sent := labels.NewBuilder(labels.FromMap(all))
		if relabel.ProcessBuilder(sent, r.Filters...) && sent.Get(model.MetricNameLabel) == metric {
			return sent.Del(model.MetricNameLabel).Labels().Map()
		}
	}
	return nil
}
