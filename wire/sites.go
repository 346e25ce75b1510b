package wire

import (
	"net/url"
	"strconv"
)

// ProducerHeader carries an [Introduction] with each request of an agent or a relay.
const ProducerHeader = "Lacuna-Producer"

// maxIntroductionBytes is the longest [ProducerHeader] that is read.
const maxIntroductionBytes = 1024

// Introduction is what a producer says of itself. Only [Sites] and the causes of [Why] rest on it.
type Introduction struct {
	// Name tells people which producer it is, such as "agent on wn001".
	Site, Name, Version string
	// Backlog is the age of its oldest reading that is not saved, or 0.
	Backlog Duration
}

// String returns the value of a [ProducerHeader].
func (p Introduction) String() string {
	return url.Values{"site": {p.Site}, "name": {p.Name}, "version": {p.Version}, "backlog": {strconv.FormatInt(int64(p.Backlog), 10)}}.Encode()
}

// ParseIntroduction reads a [ProducerHeader]. What it cannot read stays empty, since no write may fail for that.
func ParseIntroduction(header string) Introduction {
	if header == "" || len(header) > maxIntroductionBytes {
		return Introduction{}
	}
	v, _ := url.ParseQuery(header)
	backlog, _ := strconv.ParseUint(v.Get("backlog"), 10, 48)
	return Introduction{Site: v.Get("site"), Name: v.Get("name"), Version: v.Get("version"), Backlog: Duration(backlog)}
}

// Sites is the reply to GET /v1/sites. Nodes keep it in memory, so it covers only the time since they started.
type Sites struct {
	// Sites has the sites that the token may read, in the order of their names.
	Sites []SiteContact `json:"sites"`
	// Since is when the longest-running node started.
	Since int64 `json:"since"`
	// Unheard names the nodes whose contacts are left out.
	Unheard []string `json:"unheard,omitempty"`
	// Backup is when the last backup was finished, if the token may read all sites and a node knows of one.
	Backup int64 `json:"backup,omitempty"`
}

// SiteContact is what the nodes have lately heard from one site.
type SiteContact struct {
	Site string `json:"site"`
	// Machines counts those that are not retired.
	Machines int `json:"machines"`
	// Heard is when a write for the site last came, or 0.
	Heard int64 `json:"heard,omitempty"`
	// Refused is when a request of its producers was last refused for its token, or 0. Refusal says why.
	Refused int64  `json:"refused,omitempty"`
	Refusal string `json:"refusal,omitempty"`
	// Backlog is the greatest that a producer has lately told, and Behind names that producer.
	Backlog Duration `json:"backlog,omitempty"`
	Behind  string   `json:"behind,omitempty"`
	// Versions lists the versions of the agents and relays that were heard in the last hour.
	Versions []string `json:"versions,omitempty"`
}
