package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/wire"
)

const (
	caYears   = 30
	nodeYears = 10
)

var hostName = regexp.MustCompile(`^(\*\.)?[a-zA-Z0-9_-]{1,63}(\.[a-zA-Z0-9_-]{1,63})*$`)

// Init makes the credentials that a folder lacks. It issues a NodeFile for each of the given nodes, and anew each that
// the folder has. With neither, it issues one that all nodes share. Clients may reach nodes by the given host names
// and addresses, by those of the previous files, and on loopback. It returns that list.
func Init(dir string, hosts []string, nodes ...string) ([]string, error) {
	for _, node := range nodes {
		if err := placement.CheckNodeName(node); err != nil {
			return nil, err
		}
	}
	for _, host := range hosts {
		if net.ParseIP(host) == nil && !hostName.MatchString(host) {
			return nil, fmt.Errorf("%q is no host name or IP address; leave out any scheme and port", host)
		}
	}
	if err := vfs.OS.MkdirAll(dir); err != nil {
		return nil, err
	}
	ca, err := authority(dir)
	if err != nil {
		return nil, err
	}
	secret, err := keepOrMake(filepath.Join(dir, AdminTokenFile), func() ([]byte, error) { return []byte(NewSecret() + "\n"), nil })
	if err != nil {
		return nil, err
	}
	if !strings.HasPrefix(string(secret), secretPrefix) {
		return nil, fmt.Errorf("%s holds no token; remove it to get a new one", filepath.Join(dir, AdminTokenFile))
	}
	public, hash := encodePEM("CERTIFICATE", ca.Leaf.Raw), Hash(strings.TrimSpace(string(secret)))
	common := slices.Concat(public, encodePEM(adminBlock, hash[:]))
	other, err := otherCA(dir)
	if err != nil {
		return nil, err
	}
	if other != nil {
		common = append(common, pem.EncodeToMemory(other)...)
		public = append(public, encodePEM("CERTIFICATE", other.Bytes)...)
	}
	nodes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(nodes, Holders(dir)))))
	if len(nodes) == 0 {
		nodes = []string{""}
	}
	hosts = slices.Concat(hosts, []string{"localhost", "127.0.0.1", "::1"})
	for _, node := range nodes {
		hosts = append(hosts, previousHosts(FolderOf(dir, node))...)
	}
	hosts = slices.Compact(slices.Sorted(slices.Values(hosts)))
	for _, node := range nodes {
		own, err := issue(nodeTemplate(node, hosts), nodeYears, &ca)
		if err == nil {
			err = vfs.OS.MkdirAll(FolderOf(dir, node))
		}
		if err == nil {
			err = vfs.WriteFile(vfs.OS, filepath.Join(FolderOf(dir, node), NodeFile), append(own, common...))
		}
		if err != nil {
			return nil, err
		}
	}
	if err := vfs.WriteFile(vfs.OS, filepath.Join(dir, CAFile), public); err != nil {
		return nil, err
	}
	return hosts, os.Chmod(filepath.Join(dir, CAFile), 0o644)
}

// FolderOf returns where Init puts a node's own NodeFile, or for "" the shared one.
func FolderOf(dir, node string) string {
	if node == "" {
		return dir
	}
	return filepath.Join(dir, nodesFolder, node)
}

// Holders returns the nodes for which a folder has a NodeFile, with "" for a shared one.
func Holders(dir string) (nodes []string) {
	if exists(filepath.Join(dir, NodeFile)) {
		nodes = append(nodes, "")
	}
	own, _ := fs.Glob(os.DirFS(dir), nodesFolder+"/*/"+NodeFile) // the pattern is sound
	for _, file := range own {
		nodes = append(nodes, filepath.Base(filepath.Dir(file)))
	}
	return nodes
}

func nodeTemplate(node string, hosts []string) *x509.Certificate {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: wire.NodeSubject(node)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		DNSNames:    []string{peerName},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}

// authority returns the folder's CA, which it makes only if the folder holds no credentials at all.
func authority(dir string) (tls.Certificate, error) {
	path := filepath.Join(dir, CAKeyFile)
	data, err := keepOrMake(path, func() ([]byte, error) {
		for _, name := range []string{NodeFile, CAFile} {
			if _, err := os.Stat(filepath.Join(dir, name)); err == nil {
				return nil, fmt.Errorf("%s has a %s but no %s; run lacuna init where the credentials were made, or name an empty folder for a new cluster", dir, name, CAKeyFile)
			}
		}
		return newAuthority()
	})
	if err != nil {
		return tls.Certificate{}, err
	}
	ca, err := tls.X509KeyPair(data, data)
	if err != nil {
		return ca, fmt.Errorf("%s: %w", path, err)
	}
	return ca, nil
}

func newAuthority() ([]byte, error) {
	return issue(&x509.Certificate{
		Subject:  pkix.Name{CommonName: "Lacuna CA " + rand.Text()[:8]},
		KeyUsage: x509.KeyUsageCertSign,
		IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}, caYears, nil)
}

func keepOrMake(path string, produce func() ([]byte, error)) ([]byte, error) {
	data, err := os.ReadFile(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return data, err
	}
	if data, err = produce(); err != nil {
		return nil, err
	}
	return data, vfs.WriteFile(vfs.OS, path, data)
}

// previousHosts returns the hosts of the folder's NodeFile, if it has a readable one.
func previousHosts(dir string) []string {
	path := filepath.Join(dir, NodeFile)
	old, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return nil
	}
	hosts := slices.DeleteFunc(old.Leaf.DNSNames, func(name string) bool { return name == peerName })
	for _, ip := range old.Leaf.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return hosts
}

// issue returns a new key and its certificate, in PEM. Without a signer, it signs itself.
func issue(template *x509.Certificate, years int, signer *tls.Certificate) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	// Valid from a day ago, for hosts whose clocks are behind.
	template.NotBefore, template.NotAfter = time.Now().AddDate(0, 0, -1), time.Now().AddDate(years, 0, 0)
	certificate, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return nil, err
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return append(encodePEM("PRIVATE KEY", private), encodePEM("CERTIFICATE", certificate)...), nil
}

func encodePEM(kind string, data []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: data})
}

// findPEM returns the content of the first block of a kind, or nil.
func findPEM(data []byte, kind string) []byte {
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == kind {
			return block.Bytes
		}
	}
	return nil
}
