package drive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	prom "github.com/prometheus/common/model"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
	"github.com/lacuna-archive/lacuna/wire"
)

// insist sends a request until it gets a verdict, and returns the last try. The waits
// between tries leave askers time to see a fact whose fate is open.
func (r *run) insist(ctx context.Context, e record.Event) *record.Event {
	for {
		if try := r.send(ctx, e); try.Decided() || sleep.For(ctx, 200*time.Millisecond+rand.N(2*time.Second)) != nil {
			return try
		}
	}
}

// send makes one try, by a random way to a random node, and records it.
func (r *run) send(ctx context.Context, e record.Event) *record.Event {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	e.Way = record.JSON
	if e.Kind == record.Write || e.Kind == record.Query || e.Kind == record.Readings {
		e.Way = oneOf(record.JSON, record.JSON, record.Binary, record.Binary, record.Client)
	}
	e.Begin = r.log.Now()
	if e.Way == record.Client {
		r.viaClient(ctx, &e)
	} else {
		r.viaNode(ctx, &e, r.pick())
	}
	e.End = r.log.Now()
	r.log.Add(&e)
	return &e
}

func (r *run) viaClient(ctx context.Context, e *record.Event) {
	var err error
	e.Status = http.StatusOK
	switch e.Kind {
	case record.Query:
		e.Answer, err = r.failover.Query(ctx, *e.Query)
	case record.Readings:
		e.Readings, err = r.failover.Readings(ctx, e.Query.Selection())
	default:
		var result client.WriteResult
		if result, err = r.failover.Write(ctx, e.Write); err == nil {
			e.Result = &result
		}
		if len(result.Refused) > 0 {
			e.Status = http.StatusUnprocessableEntity
		}
	}
	noteError(e, err)
}

// noteError records the error of a call of the Go client, if it has one.
func noteError(e *record.Event, err error) {
	if err != nil {
		e.Status, e.Error = 0, err.Error()
		if refusal, ok := errors.AsType[*client.Error](err); ok {
			e.Status, e.Code = refusal.Status, refusal.Code
		}
	}
}

func (r *run) viaNode(ctx context.Context, e *record.Event, n *node) {
	e.Node = n.name
	req, err := encode(e)
	if err != nil {
		e.Error = err.Error()
		return
	}
	req.url = n.url + req.url
	body := r.exchange(ctx, e, req)
	switch {
	case e.Status == 0:
	case e.Status == http.StatusOK, e.Status == http.StatusUnprocessableEntity && e.Kind == record.Write:
		err = decode(e, body)
	default:
		err = decodeError(e, body)
	}
	if err != nil {
		e.Malformed = fmt.Sprintf("%v, in %.300q", err, body)
	}
}

type request struct {
	method, url string
	header      http.Header
	body        []byte
	// anonymous keeps the archive's token from a server that is no node.
	anonymous bool
}

// exchange makes one HTTP request, sets e's status, and returns the reply's body.
func (r *run) exchange(ctx context.Context, e *record.Event, req request) []byte {
	out, err := http.NewRequestWithContext(ctx, req.method, req.url, bytes.NewReader(req.body))
	if err != nil {
		e.Error = err.Error()
		return nil
	}
	if req.header != nil {
		out.Header = req.header
	}
	if token := token(r.Client); token != "" && !req.anonymous {
		out.Header.Set("Authorization", "Bearer "+token)
	}
	reply, err := r.http.Do(out)
	if err != nil {
		e.Error = err.Error()
		return nil
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	if err != nil {
		e.Error = err.Error()
		return nil
	}
	e.Status = reply.StatusCode
	if (e.Status == 429 || e.Status == 503) && reply.Header.Get("Retry-After") == "" {
		e.Malformed = "no Retry-After"
	}
	return body
}

func encode(e *record.Event) (req request, err error) {
	req = request{method: http.MethodGet, header: http.Header{}}
	media := "application/json"
	if e.Way == record.Binary {
		media = client.MediaType
	}
	switch e.Kind {
	case record.Write:
		req.method, req.url = http.MethodPost, "/v1/write"
		if e.Way == record.Binary {
			req.body, err = e.Write.AppendBinary(nil)
		} else {
			req.body, err = json.Marshal(e.Write)
		}
	case record.Declare:
		req.method, req.url = http.MethodPost, "/v1/machines"
		req.body, err = json.Marshal(e.Declaration)
	case record.List:
		req.url = "/v1/machines?" + url.Values{"match": {e.Query.Match}}.Encode()
	case record.Query:
		req.url = "/v1/query?" + e.Query.Values().Encode()
	case record.Readings:
		req.url = "/v1/readings?" + e.Query.Selection().Values().Encode()
	case record.PromQL:
		req.url = "/api/v1/query_range?" + promQL(e.Query).Encode()
	}
	if req.method == http.MethodPost {
		req.header.Set("Content-Type", media)
	} else if e.Way == record.Binary {
		req.header.Set("Accept", wire.AcceptLatest)
	} else {
		req.header.Set("Accept", media)
	}
	return req, err
}

// promQL asks q, whose buckets are all whole, of the Prometheus API. There a window
// includes its end and not its beginning, so each point is a bucket's last millisecond.
func promQL(q *client.Query) url.Values {
	step := int64(q.Step)
	match := `{__lacuna__=~".*",` + strings.TrimPrefix(q.Match, "{") // the missing count too
	return url.Values{
		"query": {fmt.Sprintf("%s by (%s) (%s_over_time(%s%s[%dms]))", q.Across, strings.Join(q.By, ","), q.Over, q.Metric, match, step)},
		"start": {prom.Time(q.From + step - 1).String()},
		"end":   {prom.Time(q.To - 1).String()},
		"step":  {fmt.Sprintf("%dms", step)},
	}
}

// longestUnsettled is how old a step may be that the Prometheus API leaves out as not yet due: the longest
// hold that it waits for and the delivery, and a minute for the reply.
const longestUnsettled = 5*time.Minute + 30*time.Second + time.Minute

func decode(e *record.Event, body []byte) (err error) {
	switch {
	case e.Kind == record.Write:
		return json.Unmarshal(body, &e.Result)
	case e.Kind == record.List:
		return json.Unmarshal(body, &e.Listing)
	case e.Kind == record.Declare:
		var reply client.Declared
		err = json.Unmarshal(body, &reply)
		e.Version = reply.Inventory
	case e.Kind == record.PromQL:
		var reply struct {
			Data  struct{ Result prom.Matrix }
			Infos []string
		}
		err = json.Unmarshal(body, &reply)
		e.Matrix = reply.Data.Result
		// Steps whose readings are not yet due may be left out. The rest is judged as a question of its own.
		var unsettled int64
		infos := strings.Join(reply.Infos, "")
		if _, err := fmt.Sscanf(infos, "steps left out at the end: %d", &unsettled); err == nil {
			rest := *e.Query
			rest.To -= unsettled * int64(rest.Step)
			e.Query = &rest
			if time.Since(time.UnixMilli(rest.To+int64(rest.Step))) > longestUnsettled {
				return fmt.Errorf("%d steps are left out, and the first of them was due long ago", unsettled)
			}
		}
	case e.Kind == record.Query && e.Way == record.Binary:
		e.Answer = &client.Answer{}
		return e.Answer.UnmarshalBinary(body)
	case e.Kind == record.Query:
		return decodeAnswer(e, body)
	case e.Way == record.Binary:
		return decodeStream(e, body)
	default:
		return json.Unmarshal(body, &e.Readings)
	}
	return err
}

// decodeAnswer also checks what the Go types cannot show: nulls, and totals that are left out.
func decodeAnswer(e *record.Event, body []byte) error {
	var totals struct{ Missing *int64 }
	e.Answer = &client.Answer{}
	if err := errors.Join(json.Unmarshal(body, e.Answer), json.Unmarshal(body, &totals)); err != nil {
		return err
	}
	if bytes.Contains(body, []byte(":null")) || bytes.Contains(body, []byte("null]")) || bytes.Contains(body, []byte("null,")) {
		return errors.New("a null")
	}
	if partial := len(e.Answer.Unavailable) > 0; partial != (totals.Missing == nil) {
		return errors.New("totals must be left out of partial answers, and of no others")
	}
	return nil
}

func decodeStream(e *record.Event, body []byte) (err error) {
	var sources []client.SourceReadings
	e.Readings, err = client.DecodeReadings(bytes.NewReader(body), func(s *client.SourceReadings) error {
		kept := client.SourceReadings{Report: s.Report}
		kept.Gaps, kept.Tails = slices.Clone(s.Gaps), slices.Clone(s.Tails)
		for _, run := range s.Runs {
			run.Times, run.Values = slices.Clone(run.Times), slices.Clone(run.Values)
			kept.Runs = append(kept.Runs, run)
		}
		sources = append(sources, kept)
		return nil
	})
	if err == nil {
		e.Readings.Sources = sources
	}
	return err
}

func decodeError(e *record.Event, body []byte) (err error) {
	if e.Kind == record.PromQL {
		var reply struct{ ErrorType, Error string }
		err = json.Unmarshal(body, &reply)
		e.Code, e.Error = reply.ErrorType, reply.Error
	} else {
		var reply struct{ Error client.Error }
		err = json.Unmarshal(body, &reply)
		e.Code, e.Error = reply.Error.Code, reply.Error.Message
	}
	if err == nil && (e.Code == "" || e.Error == "") {
		return errors.New("an error without a code or a message")
	}
	return err
}

func oneOf[T any](choices ...T) T { return choices[rand.N(len(choices))] }
