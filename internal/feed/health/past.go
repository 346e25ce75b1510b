package health

import (
	"cmp"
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
	// Renamed is as in [Selectors]. AsksForJobs says that the metrics of single jobs leave it open.
	Renamed     map[string]string `json:"renamed,omitzero"`
	AsksForJobs bool              `json:"asks_for_jobs,omitzero"`
}

func (v *Verdict) newQuestion() *Question {
	q := &Question{From: v.report.Time, Job: v.report.Target["job"]}
	if v.report.Selectors != nil {
		q.Renamed = v.report.Selectors.Renamed()
	}
	return q
}

// questionAbout returns the question about a collector that fails in a scrape.
func (v *Verdict) questionAbout(c *Check, collector Collector) *Question {
	own := Verdict{report: v.report, working: v.working}
	c.Doubt(&own, collector)
	q := v.newQuestion()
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

const slurmsJobs = "slurm_job_.+"

// questionAboutSlurm returns the question about a target that gives nothing of Slurm. The metrics of single jobs prove
// nothing, since an exporter of those alone has none on an idle machine. Only a gauge, or its absence, tells the two apart.
func (v *Verdict) questionAboutSlurm(hadSpoken bool) *Question {
	q := v.newQuestion()
	q.Matchers, q.AsksForJobs = fmt.Sprintf("job=%q,instance=%q,", q.Job, v.report.Target["instance"]), !hadSpoken && !v.selectsGauge()
	q.Proof = scrape.Failure{Pattern: slurmPrefix + ".+", Except: slurmsOwn + "|" + slurmsJobs}
	return q
}

// covered returns the stored metrics that a failure covers under their exporter's names.
func (q *Question) covered(stored []string, by scrape.Failure) []string {
	return slices.DeleteFunc(slices.Clone(stored), func(metric string) bool { return !by.Covers(cmp.Or(q.Renamed[metric], metric)) })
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

// Answer ends the question about a collector, given the stored metrics that pass its matchers. It returns those which show that
// it had or may have worked, and until when the scrapes from [Question.From] on have passed for whole. That is zero if they still do.
func (r *Record) Answer(key string, stored []string) (proofs []string, until int64) {
	h := r.Collectors[key]
	q := h.Question
	proofs, until = q.covered(stored, q.Proof), h.Since
	if len(proofs) > 0 {
		h.Since = 1
	} else if q.AsksForJobs {
		proofs, until = q.covered(stored, scrape.Failure{Pattern: slurmsJobs, Except: slurmsOwn}), cmp.Or(h.Since, h.Spoke)
		h.HadJobs = len(proofs) > 0
	}
	h.Question, h.Asked = nil, true
	r.set(key, h)
	return proofs, until
}
