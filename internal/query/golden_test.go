package query

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
	"github.com/lacuna-archive/lacuna/internal/query/gist"
	"github.com/lacuna-archive/lacuna/model"
)

func TestMessagesKeepTheirBytes(t *testing.T) {
	head := &replyHead{stale: true, revision: 300, failed: []int{1, 2}, cause: "why"}
	sample := fmt.Appendln(nil, methodScan, methodReadings)
	scanning := goldentest.Full[scanRequest]()
	goldentest.Compare(t, "scan-request", "2", encode(scanning))
	scanning.WithinLives = false
	asking, reading := goldentest.Full[request](), goldentest.Full[readingsRequest]()
	goldentest.Compare(t, "voided-request", "1", encode(asking, reading))
	asking.Counted, reading.Cost = false, time.Duration(withoutVoid(&reading.Sources[0][0]))
	for _, m := range []message{asking, scanning, reading, head} {
		sample = fmt.Appendf(sample, "%x\n", encode(m))
	}
	sample = fmt.Appendf(sample, "%d %d %d\n",
		[]model.Over{model.OverAvg, model.OverSum, model.OverMin, model.OverMax, model.OverCount, model.OverLast},
		[]model.Across{model.AcrossSum, model.AcrossAvg, model.AcrossMin, model.AcrossMax, model.AcrossCount},
		[]model.Then{model.ThenAvg, model.ThenIntegral, model.ThenMin, model.ThenMax, model.ThenLast})
	goldentest.Compare(t, "messages", "1", sample)
}

func TestARequestForTargetsKeepsItsBytes(t *testing.T) {
	request := &targetsRequest{*goldentest.Full[scanRequest](), []uint32{3, 300}, "\xff\xfe\xff", true}
	goldentest.Compare(t, "targets-request", "1", append([]byte(methodTargets), encode(request)...))
}

func TestGistsKeepTheirBytes(t *testing.T) {
	request, want := goldentest.Full[gistsRequest](), goldentest.Full[gist.Gist]()
	request.Windows.Kind, request.Sources[0][0].Period = gist.Counter, withoutVoid(&request.Sources[0][0].pageSource)
	goldentest.Compare(t, "gists-request", "1", append([]byte(methodGists), encode(request)...))
	request.Sources[0][0].retracted = []model.Span{{From: 10, To: 30}}
	goldentest.Compare(t, "gists-request", "2", encode(request))
	r := codec.Reader{B: goldentest.Compare(t, "gists", "1", request.Windows.Append(nil, 0, want))}
	want.Rounded, want.Moments = false, gist.Moments{} // which do not travel
	var got gist.Gist
	if request.Windows.Read(&r, 0, &got); r.Err() != nil || got != *want {
		t.Errorf("got %+v, %v", got, r.Err())
	}
}

func TestReadingsKeepTheirBytes(t *testing.T) {
	want := &pageEntry{stored: 2, until: 900, least: -1, greatest: 2.5,
		holes: []model.Hole{*goldentest.Full[model.Hole]()},
		runs:  []model.Fact{{Source: 9, Period: 10, Epoch: 50, Seq: 3, Time: 100, Step: 10, Values: []float64{-1, 2.5}}}}
	got := map[model.SourceID]*pageEntry{}
	err := decodePage(got, goldentest.Compare(t, "readings", "1", want.append(nil, 9)))
	if err != nil || !reflect.DeepEqual(got[9], want) {
		t.Errorf("got %+v, %v", got[9], err)
	}
}

// withoutVoid makes a full source as the samples from before voids have it. It returns their value for the next field.
func withoutVoid(s *pageSource) (next int64) {
	next, s.StoredAs, s.Vouched = int64(s.StoredAs), 0, 0
	return next
}
