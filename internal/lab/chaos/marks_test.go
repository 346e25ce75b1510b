package chaos

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

const rightMarks = "good enough means within the tolerance"

func isWithin(tolerance string, lower, upper float64) bool {
	number, relative := strings.CutSuffix(tolerance, "%")
	width, _ := strconv.ParseFloat(number, 64) // it is one of the world's own
	if relative && lower < 0 && upper > 0 {
		return false
	} else if relative {
		width = min(math.Abs(lower), math.Abs(upper)) * width / 100
	}
	return math.IsNaN(lower) || lower == upper || upper-lower <= width
}

// checkMarks demands the mark on just the cells whose bounds are within a question's tolerance, and that are complete or are sure to have a value.
func (f *federation) checkMarks(ctx context.Context, node *client.Client, q client.Query, a *client.Answer) error {
	if q.Tolerance == "" || len(a.Series) == 0 {
		return nil
	}
	all, needsHoles := true, false
	for _, s := range a.Series {
		for i, marked := range s.GoodEnough {
			good := isWithin(q.Tolerance, s.Lower[i], s.Upper[i]) && !mayLackValue(q, &s, i)
			if all = all && marked; dependsOnGaps(q, &s, i) {
				needsHoles = true
			} else if marked != good || s.Missing[i] == 0 && !good {
				return breaks(rightMarks, "%s marks %+v as %v", q.Tolerance, cellOf(&s, i), marked)
			}
		}
		if len(s.GoodEnough) != len(s.Lower) {
			return breaks(rightMarks, "%d cells have %d marks", len(s.Lower), len(s.GoodEnough))
		}
	}
	isUnended := !a.Complete && len(a.Warnings) > 0 && a.To > now()-step
	if *a.GoodEnough != all || a.Complete != (a.Missing == 0) && !isUnended {
		return breaks(rightMarks, "with %d missing, the answer is complete: %v, and good enough: %v", a.Missing, a.Complete, *a.GoodEnough)
	}
	if needsHoles {
		return f.checkMarksInGaps(ctx, node, q, a)
	}
	return nil
}

func mayLackValue(q client.Query, s *client.Series, i int) bool {
	isTotal := q.Over == "" && (q.Across == "sum" || q.Across == "count")
	return !isTotal && s.Missing[i] > 0 && math.IsNaN(s.Observed[i])
}

func dependsOnGaps(q client.Query, s *client.Series, i int) bool {
	return mayLackValue(q, s, i) && s.Missing[i] > s.InTail[i] && isWithin(q.Tolerance, s.Lower[i], s.Upper[i])
}

// checkMarksInGaps works those marks out from the listed holes. A summary has none, so it is held against an answer that has.
func (f *federation) checkMarksInGaps(ctx context.Context, node *client.Client, q client.Query, a *client.Answer) error {
	if q.Detail != client.DetailHoles {
		q.Detail = client.DetailHoles
		later, err := node.Query(ctx, q)
		if err != nil {
			return err
		}
		isAlike := func(a, b client.Series) bool { return slices.Equal(a.GoodEnough, b.GoodEnough) }
		if later.Inventory == a.Inventory && later.Stored == a.Stored && later.Missing == a.Missing && !slices.EqualFunc(a.Series, later.Series, isAlike) {
			return breaks(rightMarks, "a summary has other marks than the same answer with its holes")
		}
		return f.checkMarks(ctx, node, q, later)
	}
	listing, err := node.Machines(ctx, "")
	if err != nil || listing.Inventory != a.Inventory {
		return err
	}
	terms := termsByName(listing)
	for _, s := range a.Series {
		for i, marked := range s.GoodEnough {
			if !dependsOnGaps(q, &s, i) {
				continue
			}
			begin := q.From + int64(i)*int64(q.Step)
			bucket := model.Span{From: begin, To: min(begin+int64(q.Step), q.To)}
			var may, must bool
			for _, r := range a.Sources {
				for _, term := range terms[r.Machine] { // voids change the numbers that reports give them
					isSure, isPromised := f.assures(q, r, term, s, bucket)
					may, must = may || isSure, must || isPromised
				}
			}
			if marked && !may || !marked && must {
				return breaks(rightMarks, "%s marks %+v as %v, in %s, %s", q.Tolerance, cellOf(&s, i), marked, describe(q), spell(bucket))
			}
		}
	}
	return nil
}

// assures tells whether a term of a source is sure to give a group a value in a bucket, and whether the promised bounds show that.
func (f *federation) assures(q client.Query, r client.Report, term client.Machine, s client.Series, bucket model.Span) (isSure, isPromised bool) {
	stream, has := term.Streams[cmp.Or(r.Target, q.Metric)]
	if !has {
		return false, false
	}
	for name, own := range map[string]string{"site": term.Site, "machine": term.Name, "rack": term.Labels["rack"]} {
		if slices.Contains(q.By, name) && s.Labels[name] != own {
			return false, false
		}
	}
	period, reach := int64(stream.Period), int64(max(stream.Hold-stream.Period, 0))
	if r.Target != "" { // a missing scrape may be empty, but a stored value that is not finite counts as a gap too
		return !s.Unseen && f.sourceOf(r.Machine, slots).hasUnknown(model.Span{From: bucket.From - reach, To: bucket.To}), false
	}
	r.Gaps = slices.DeleteFunc(slices.Clone(r.Gaps), func(gap client.Gap) bool {
		return term.Since != nil && gap.From < *term.Since || term.End != nil && gap.From >= *term.End
	})
	if q.Over != "" {
		isSure = hidesReading(r, period, bucket)
		return isSure, isSure
	}
	for t := bucket.From; t < bucket.To && !isPromised; t += period {
		isPromised = hidesReading(r, period, model.Span{From: t - reach, To: t + period})
	}
	return hidesReading(r, period, model.Span{From: bucket.From - reach, To: bucket.To}), isPromised
}

// hidesReading tells whether a gap has more readings than fit its slots that lie outside some time, or are retracted.
func hidesReading(r client.Report, period int64, span model.Span) bool {
	return slices.ContainsFunc(r.Gaps, func(gap client.Gap) bool {
		outside := (gap.To - gap.From) / period
		for t := max(gap.From, span.From); t+period <= min(gap.To, span.To); t += period {
			if !slices.ContainsFunc(r.Tails, func(tail client.Tail) bool { return tail.Retracted() && tail.From < t+period && t < tail.To }) {
				outside--
			}
		}
		return gap.Last-gap.First+1 > outside
	})
}
