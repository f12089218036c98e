package client

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// generationDomain ends a DNS name in the certificate of each replaced node, whose subject has the generation as its serial number.
const generationDomain = ".generation.invalid"

type nodeIdentity struct{ authorityKey, name string }

// generationTracker has the highest generation of each node for which the client has verified a certificate.
type generationTracker struct {
	mutex       sync.Mutex
	generations map[nodeIdentity]uint64
}

// refuseRetiredKeys returns a copy of config that refuses a node's key once it has verified a later one.
func refuseRetiredKeys(config *tls.Config) *tls.Config {
	if config == nil {
		config = new(tls.Config)
	}
	tracker, verifyConnection := &generationTracker{generations: map[nodeIdentity]uint64{}}, config.VerifyConnection
	config = config.Clone()
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if verifyConnection != nil {
			if err := verifyConnection(state); err != nil {
				return err
			}
		}
		if len(state.VerifiedChains) == 0 {
			return nil
		}
		return tracker.checkChain(state.VerifiedChains[0])
	}
	return config
}

func (t *generationTracker) checkChain(chain []*x509.Certificate) error {
	leaf := chain[0]
	identity := nodeIdentity{string(chain[len(chain)-1].RawSubjectPublicKeyInfo), leaf.Subject.CommonName}
	generation, _ := strconv.ParseUint(leaf.Subject.SerialNumber, 10, 32) // Generation 0 has no serial number.
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// The user's API certificate may have a node's name and authority too, but it is not a peer certificate.
	if known := t.generations[identity]; generation < known && slices.Contains(leaf.ExtKeyUsage, x509.ExtKeyUsageClientAuth) {
		return fmt.Errorf("the certificate for generation %d of node %s is retired: the node has generation %d", generation, identity.name, known)
	}
	if slices.ContainsFunc(leaf.DNSNames, func(name string) bool { return strings.HasSuffix(name, generationDomain) }) {
		t.generations[identity] = max(t.generations[identity], generation)
	}
	return nil
}
