package cli

import (
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/api/auth"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
)

func TestAClientFollowsItsRenewedTokenAndCA(t *testing.T) {
	t.Parallel()
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer renewed" {
			w.WriteHeader(http.StatusUnauthorized)
		}
		_, _ = w.Write([]byte("{}"))
	}))
	defer server.Close()
	dir := t.TempDir()
	if _, err := auth.Init(dir, nil); err != nil {
		t.Fatal(err)
	}
	flags := Connection{URL: []string{server.URL}, CA: filepath.Join(dir, auth.CAFile), TokenFile: filepath.Join(dir, auth.AdminTokenFile)}
	archive, err := flags.Client()
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	answered := func() bool { _, err := archive.Members(t.Context()); return err == nil }
	if answered() {
		t.Fatal("the client trusts the server already")
	}
	for path, content := range map[string][]byte{
		flags.TokenFile: []byte("renewed\r\n"),
		flags.CA:        pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}),
	} {
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	waittest.Eventually(t, "it is answered", answered)
}

func TestATokenOnTheCommandLineBeatsTheEnvironment(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = fmt.Fprintf(w, `{"name":%q}`, r.Header.Get("Authorization"))
	}))
	defer server.Close()
	file := filepath.Join(t.TempDir(), "token")
	if err := os.WriteFile(file, []byte("filed"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		token, file string
		args        []string
		want        string
	}{
		{"", file, []string{"--token", "given"}, "Bearer given"},
		{"set", file, []string{"--token", "given"}, "Bearer given"},
		{"set", "", []string{"--token-file", file}, "Bearer filed"},
		{"", file, nil, "Bearer filed"},
		{"set", "", nil, "Bearer set"},
		{"set", file, nil, "are both set"},
		{"", "", []string{"--token", "given", "--token-file", file}, "Bearer filed"},
	} {
		t.Setenv("LACUNA_TOKEN", c.token)
		t.Setenv("LACUNA_TOKEN_FILE", c.file)
		var out strings.Builder
		Main(t.Context(), append([]string{"token", "show", "--url", server.URL}, c.args...), &Console{Out: &out, Err: &out})
		if !strings.Contains(out.String(), c.want) {
			t.Errorf("%+v: %s", c, &out)
		}
	}
}
