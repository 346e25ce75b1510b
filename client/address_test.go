package client_test

import (
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

func TestARefusedAddressShowsNoSecret(t *testing.T) {
	for _, urls := range []string{
		"https://ann:hunter2@a:1", "ann:hunter2@a:1", "https://ann:hunter2,x@a:1", "https://a:1?token=hunter2", "http://ann:1/hunter2@a:1",
	} {
		if _, err := client.New(client.Config{URLs: strings.Split(urls, ",")}); err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s: %v", urls, err)
		}
	}
}
