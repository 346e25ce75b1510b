package relay

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestVersion1IsNotTakenForAnEmptyVersion2(t *testing.T) {
	r := post((&site{t: t, origin: time.Now().UnixMilli()}).series(0, "1"))
	r.Header.Set("Content-Type", "application/x-protobuf;proto=io.prometheus.write.v2.Request")
	expectReply(t, New(config(t, openSpool(t))), r, http.StatusBadRequest, "version 1.0")
}

func TestAnUploadThatStallsGivesUpItsTurn(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(New(config(t, openSpool(t))))
	defer server.Close()
	body, sender := io.Pipe()
	defer sender.Close()
	giveUp := time.AfterFunc(10*stallLimit, func() { sender.Close() })
	defer giveUp.Stop()
	go func() { _, _ = sender.Write([]byte{1}) }()
	r, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+WritePath, body)
	r.Header = rawRequest(nil).Header
	reply, err := server.Client().Do(r)
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("got %s", reply.Status)
	}
}
