package api

import (
	"cmp"
	"encoding/hex"
	"net/http"
	"strconv"

	"github.com/lacuna-archive/lacuna/internal/api/auth"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/wire"
)

// readSmallJSON reads the body of a request that takes no parameters.
func readSmallJSON(w http.ResponseWriter, r *http.Request, into any) error {
	if err := noParameters(r); err != nil {
		return err
	}
	body, _, err := requestBody(w, r, maxForm)
	if err != nil {
		return err
	}
	return readJSON(r.Context(), body, into)
}

func (s *server) listTokens(w http.ResponseWriter, r *http.Request) error {
	params, err := urlParameters(r)
	if err == nil {
		err = wire.CheckParameters(params, "hashes")
	}
	if err != nil {
		return err
	}
	hashes, err := strconv.ParseBool(cmp.Or(params.Get("hashes"), "false"))
	if err != nil {
		return wire.Invalidf("hashes is true or false")
	}
	snapshot, err := s.Keeper.Refresh(r.Context())
	if err != nil {
		return err
	}
	var list wire.Tokens
	for _, t := range snapshot.Tokens() {
		described := describeToken(t)
		if hashes {
			described.Hash = hex.EncodeToString(t.Hash[:])
		}
		if !t.Revoked {
			list.Tokens = append(list.Tokens, described)
		} else if hashes {
			list.Revoked = append(list.Revoked, described)
		}
	}
	return writeJSON(w, http.StatusOK, list)
}

func describeToken(t inventory.Token) wire.Token {
	return wire.Token{Name: t.Name, Role: string(t.Role), Sites: t.Sites, Created: t.Created, Expires: t.Expires}
}

// showToken tells callers what their own token allows, and until when.
func (s *server) showToken(w http.ResponseWriter, r *http.Request) error {
	if err := noParameters(r); err != nil {
		return err
	}
	w.Header().Set("Cache-Control", "no-store")
	return writeJSON(w, http.StatusOK, describeToken(callerOf(r).Token()))
}

func (s *server) createToken(w http.ResponseWriter, r *http.Request) error {
	var t wire.Token
	if err := readSmallJSON(w, r, &t); err != nil {
		return err
	}
	switch {
	case !s.Tokens:
		return wire.Invalidf("this node has no credentials, so it would ignore a token: run lacuna init, and start the nodes with --credentials")
	case t.Sites != nil && len(t.Sites) == 0:
		return wire.Invalidf(`"sites" is empty: name the token's sites, or leave the field out for a token that covers all`)
	case t.Secret != "" || t.Created != 0:
		return wire.Invalidf("the archive chooses a token's secret and time: send only name, role, sites and expires")
	case t.Hash != "":
		return s.restoreToken(w, r, t)
	}
	t.Secret = auth.NewSecret()
	token := inventory.Token{
		Name: t.Name, Hash: auth.Hash(t.Secret), Role: inventory.Role(t.Role), Sites: t.Sites, Expires: t.Expires,
	}
	if err := s.Keeper.AddToken(r.Context(), token); wire.HasCode(err, wire.CodeUnknownOutcome) {
		// Clients send a request again after a 503, and that would be refused for the token that this one has made.
		return wire.Errorf(http.StatusGatewayTimeout, wire.CodeUnknownOutcome, "the inventory's leader did not confirm the "+
			"token %q, so it may have been made, or may yet be, with a secret that nobody has; create it again, and if "+
			"the name is then taken, revoke it first", t.Name)
	} else if err != nil {
		return err
	}
	s.Logger.Info("created a token", "token", t.Name, "role", t.Role, "by", callerOf(r).Name())
	w.Header().Set("Cache-Control", "no-store")
	return writeJSON(w, http.StatusOK, t)
}

func (s *server) restoreToken(w http.ResponseWriter, r *http.Request, t wire.Token) error {
	token := inventory.Token{Name: t.Name, Role: inventory.Role(t.Role), Sites: t.Sites, Expires: t.Expires}
	hash, err := hex.DecodeString(t.Hash)
	if err != nil || len(hash) != len(token.Hash) {
		return wire.Invalidf("the hash is not 64 hexadecimal digits: give one from GET /v1/tokens?hashes=true, or none for a new secret")
	}
	copy(token.Hash[:], hash)
	if err := s.Keeper.AddToken(r.Context(), token); err != nil {
		return err
	}
	s.Logger.Info("restored a token", "token", t.Name, "role", t.Role, "by", callerOf(r).Name())
	return writeJSON(w, http.StatusOK, t)
}

func (s *server) revokeToken(w http.ResponseWriter, r *http.Request) error {
	params, err := urlParameters(r)
	if err == nil {
		err = wire.CheckParameters(params, "name")
	}
	if err == nil {
		err = s.Keeper.RevokeToken(r.Context(), params.Get("name"))
	}
	if err != nil {
		return err
	}
	s.Logger.Info("revoked a token", "token", params.Get("name"), "by", callerOf(r).Name())
	return writeJSON(w, http.StatusOK, struct{}{})
}

func (s *server) listNodes(w http.ResponseWriter, r *http.Request) error {
	return writeJSON(w, http.StatusOK, s.Keeper.Members(r.Context()))
}

func (s *server) setNodeState(w http.ResponseWriter, r *http.Request) error {
	var change wire.MemberState
	if err := readSmallJSON(w, r, &change); err != nil {
		return err
	}
	if err := s.Keeper.SetState(r.Context(), change.Name, placement.NodeState(change.State)); err != nil {
		return err
	}
	s.Logger.Info("changed a node's state", "member", change.Name, "state", change.State, "by", callerOf(r).Name())
	return writeJSON(w, http.StatusOK, s.Keeper.Current().Members())
}

func (s *server) spreadRegion(w http.ResponseWriter, r *http.Request) error {
	var spread wire.Spread
	if err := readSmallJSON(w, r, &spread); err != nil {
		return err
	}
	if err := s.Keeper.SpreadRegion(r.Context(), spread); err != nil {
		return err
	}
	s.Logger.Info("spread a region", "region", spread.Region, "cells", spread.Cells, "by", callerOf(r).Name())
	return writeJSON(w, http.StatusOK, struct{}{})
}
