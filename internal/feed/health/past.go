package health

import (
	"fmt"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/model/scrape"
)

// A collector that fails when a record first hears of it may have worked before the record was made, as for another spool or an
// earlier release. Only the archive can tell, by the metrics that it has of the machine.

// Question asks whether a collector had worked before.
type Question struct {
	// From is the time of the first scrape that was judged without the answer, and Job is that of its target.
	From int64  `json:"from"`
	Job  string `json:"job"`
	// It had if the archive has a series that passes Matchers, each of which ends with a comma, and whose metric Proof covers.
	Matchers string         `json:"matchers"`
	Proof    scrape.Failure `json:"proof"`
}

// questionAbout returns the question about a collector that fails in a scrape.
func (v *Verdict) questionAbout(c *Check, collector Collector) *Question {
	own := Verdict{report: v.report, working: v.working}
	c.Doubt(&own, collector)
	q := &Question{From: v.report.Time, Job: v.report.Target["job"]}
	if len(own.Failures) == 0 {
		q.Matchers, q.Proof.Pattern = fmt.Sprintf("%s=%q,", c.by, collector.Name), "node_filesystem_("+strings.Join(fileSystemFigures, "|")+")"
		return q
	}
	q.Proof = own.Failures[0]
	if scrape.Prefix(q.Proof.Pattern) == "" { // other exporters of the machine have such metrics too
		q.Matchers = fmt.Sprintf("job=%q,", q.Job)
	}
	if c.Kind != Error || c.by == "" { // what it gives even while it fails proves nothing, unless that is zeros in place of its values
		q.Proof.Except = "(?:" + q.Proof.Except + ")|" + v.present(q.Proof.Covers)
	}
	return q
}

// questionAboutSlurm returns the question about a target that gives nothing of Slurm. The metrics of single jobs prove
// nothing, since an exporter of those alone has none on an idle machine.
func (v *Verdict) questionAboutSlurm() *Question {
	job := v.report.Target["job"]
	return &Question{
		From: v.report.Time, Job: job, Matchers: fmt.Sprintf("job=%q,instance=%q,", job, v.report.Target["instance"]),
		Proof: scrape.Failure{Pattern: slurmPrefix + ".+", Except: slurmsOwn + "|slurm_job_.+"},
	}
}

// Questions returns the keys of the collectors that the archive has yet to be asked about.
func (r *Record) Questions() (keys []string) {
	for key, h := range r.Collectors {
		if h.Question != nil {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

// Answer ends the question about a collector. If that had worked before, it returns until when the scrapes from
// [Question.From] on have passed for whole, which is zero if they still do.
func (r *Record) Answer(key string, hadWorked bool) (until int64) {
	h := r.Collectors[key]
	until = h.Since
	h.Question, h.Asked = nil, true
	if hadWorked {
		h.Since = 1
	}
	r.set(key, h)
	return until
}
