package relay

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
)

// inTurn serves a sender's request once it has a turn. If serve returns an error, that is the reply.
func (r *Relay) inTurn(serve func(http.ResponseWriter, *http.Request) (status int, err error)) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		select {
		case r.turns <- struct{}{}:
			defer func() { <-r.turns }()
		case <-req.Context().Done():
			// The sender may have closed only its own side, and would take an empty reply for success.
			http.Error(w, "the request was given up before its turn: send it again", http.StatusServiceUnavailable)
			return
		}
		r.wasAsked.Store(true)
		status, err := serve(w, req)
		if err != nil {
			r.warn(strconv.Itoa(status), "a request was refused", "from", req.RemoteAddr, "status", status, "error", err)
			http.Error(w, err.Error(), status)
		}
	}
}

// write takes remote write.
func (r *Relay) write(w http.ResponseWriter, req *http.Request) (status int, err error) {
	w.Header().Set("X-Prometheus-Remote-Write-Version", "0.1.0")
	for _, what := range []string{"Samples", "Histograms", "Exemplars"} {
		w.Header().Set(written(what), "0")
	}
	in, status, err := r.receive(req, func(in *request) (body []byte, status int, err error) {
		body, in.packet, status, err = unpack(w, req)
		return body, status, err
	})
	if err != nil {
		return status, err
	}
	w.Header().Set(written("Samples"), strconv.Itoa(in.sent.samples-in.unwritten))
	// Version 2.0 wants an error for any refused sample. In version 1.0 that would say that none was written. Telegraf
	// sends a batch again for ever after an error, and holds up all that is behind it, so it gets none.
	usable := in.counts[selectedSeries] > 0 || slices.ContainsFunc(in.deliveries, func(d *delivery) bool { return len(d.samples) > 0 })
	if err := in.failure(); err != nil && (!usable || isVersion2(req)) && !strings.HasPrefix(req.UserAgent(), "Telegraf") {
		return http.StatusBadRequest, err
	}
	w.WriteHeader(http.StatusNoContent)
	return 0, nil
}

// written names the header that counts what a request has had stored. A sender of version 2.0 takes a success without those
// for a receiver that did not understand it.
func written(what string) string { return "X-Prometheus-Remote-Write-" + what + "-Written" }

// receive makes a request's samples durable. open gives the request its packet, and returns the message of remote write in that.
func (r *Relay) receive(req *http.Request, open func(*request) (body []byte, status int, err error)) (_ *request, status int, err error) {
	interval, err := r.intervalOf(req)
	if err != nil {
		return nil, http.StatusBadRequest, err
	}
	if r.IsOutdated() {
		return nil, http.StatusServiceUnavailable, errors.New("the relay is starting anew, since its senders' labels have changed: send it again")
	}
	sender, _, _ := net.SplitHostPort(req.RemoteAddr)
	in := &request{Relay: r, interval: int64(interval), sender: sender, program: req.UserAgent(), carrier: connectionOf(req)}
	if len(r.Senders) == 0 && !forwarders.MatchString(req.UserAgent()) { // their lists say which targets have one sender
		in.connection = in.carrier
	}
	began := r.Now().UnixMilli()
	body, status, err := open(in)
	if err != nil {
		if status == http.StatusServiceUnavailable {
			r.mu.Lock()
			r.clock.refuse(sender, 0, began, debt{refused: r.Now().UnixMilli()})
			r.mu.Unlock()
		}
		return nil, status, err
	}
	in.now = r.Now().UnixMilli()
	if err := in.read(body, decoders[in.packet.proto]); errors.Is(err, errLongLabels) {
		return nil, http.StatusRequestEntityTooLarge, err
	} else if err != nil {
		return nil, http.StatusBadRequest, fmt.Errorf("the body is not a remote write request: %w", err)
	}
	if err := in.awaitEnrolment(req.Context()); err != nil {
		return nil, http.StatusServiceUnavailable, err
	}
	if err := in.store(); err != nil {
		return nil, http.StatusServiceUnavailable, err // not 429, which senders may give up on
	}
	r.watch.warn(r.Log, in.now, in.interval)
	return in, 0, nil
}
