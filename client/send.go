package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"
)

// Write sends facts. If the error is nil, every fact is saved unless the result
// names it as refused. After an error nothing is promised: send them again. A
// write that is too large for one request is sent in several.
func (c *Client) Write(ctx context.Context, w *Write) (WriteResult, error) {
	return c.write(ctx, w, nil)
}

func (c *Client) write(ctx context.Context, w *Write, live *liveErrand) (WriteResult, error) {
	result, err := c.writeWhole(ctx, w, live)
	var e *Error
	if !errors.As(err, &e) || e.Status != http.StatusRequestEntityTooLarge {
		return result, err
	}
	facts := len(w.Runs) + len(w.Marks)
	if facts < 2 {
		if len(w.Runs) == 0 {
			return result, err
		}
		if run := &w.Runs[0]; run.Len() > 1 && (len(run.Times) == run.Len() || run.Step != 0) {
			return c.writeHalves(ctx, w)
		}
		return WriteResult{Refused: []Refusal{{Run: new(0), Code: CodeTooLarge, Message: e.Message}}}, nil
	}

	runs := min(facts/2, len(w.Runs))
	marks := facts/2 - runs
	if result, err = c.Write(ctx, &Write{Archive: w.Archive, FirstSent: w.FirstSent, NoQuota: w.NoQuota, Runs: w.Runs[:runs], Marks: w.Marks[:marks]}); err != nil {
		return WriteResult{}, err
	}
	rest, err := c.Write(ctx, &Write{Archive: w.Archive, FirstSent: w.FirstSent, NoQuota: w.NoQuota, Runs: w.Runs[runs:], Marks: w.Marks[marks:]})
	if err != nil {
		return WriteResult{}, err
	}
	for _, r := range rest.Refused {
		if r.Run != nil {
			*r.Run += runs
		} else {
			*r.Mark += marks
		}
	}
	return WriteResult{Saved: result.Saved + rest.Saved, Refused: append(result.Refused, rest.Refused...)}, nil
}

// writeHalves sends a write of one run as two. If either half is refused, the run is, though the other may be saved.
func (c *Client) writeHalves(ctx context.Context, w *Write) (WriteResult, error) {
	first, second, half := w.Runs[0], w.Runs[0], w.Runs[0].Len()/2
	second.Seq += int64(half)
	if len(first.Values) > half {
		first.Values, second.Values = first.Values[:half], second.Values[half:]
	} else {
		first.Scrapes, second.Scrapes = first.Scrapes[:half], second.Scrapes[half:]
	}
	if len(first.Times) > half {
		first.Times, second.Times = first.Times[:half], second.Times[half:]
	} else {
		second.Time += int64(half) * int64(second.Step)
	}
	for _, run := range []Run{first, second} {
		part := *w
		part.Runs = []Run{run}
		if result, err := c.Write(ctx, &part); err != nil || len(result.Refused) > 0 {
			return WriteResult{Refused: result.Refused}, err
		}
	}
	return WriteResult{Saved: int64(w.Readings())}, nil
}

func (c *Client) writeWhole(ctx context.Context, w *Write, live *liveErrand) (result WriteResult, err error) {
	req := &request{method: http.MethodPost, target: "/v1/write", contentType: c.format, accept: c.format, paced: true, verdicts: true, live: live}
	req.producing, req.prompt, req.receipt = true, fewAndLive(w, time.Now()), c.Receipt()
	if c.format == MediaType {
		req.body, err = w.AppendBinary(make([]byte, 0, 64+24*(len(w.Runs)+len(w.Marks))+w.Readings()/2))
	} else {
		req.body, err = json.Marshal(w)
	}
	if err != nil {
		return result, err
	}
	r, err := c.do(ctx, req)
	if err != nil {
		return result, err
	}
	defer r.close()
	if live != nil {
		live.backlogAfter = r.backlogAfter
	}
	result.Saved = -1
	if err := r.decodeJSON(&result); err != nil {
		return WriteResult{}, err
	}
	if !accountsFor(result, w) {
		return WriteResult{}, fmt.Errorf("the reply from %s does not account for the readings sent: check the address", r.node.base)
	}
	return result, nil
}

// accountsFor reports whether every reading of w is either saved or refused, so
// that no other server's 200 passes for an acknowledgement.
func accountsFor(r WriteResult, w *Write) bool {
	readings := r.Saved
	for _, refusal := range r.Refused {
		switch run, mark := refusal.Run, refusal.Mark; {
		case run != nil && *run >= 0 && *run < len(w.Runs):
			readings += int64(w.Runs[*run].Len())
		case run != nil || mark == nil || *mark < 0 || *mark >= len(w.Marks):
			return false
		}
	}
	return readings == int64(w.Readings())
}
