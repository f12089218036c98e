package config

import (
	"crypto/x509"
	"encoding/pem"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// generationsFile is in an export. It has the certificates of the other nodes whose generation is not 0.
const generationsFile = "generations.pem"

// OmitUncertifiedGenerations returns the cluster file c without the generations for which its directory has no certificate
// of the authority. A node announces the remaining ones, which retire the earlier machines for good, so no edit of a file
// may produce one. An omitted generation still selects addresses and refuses keys, but only in this process.
func (c *Config) OmitUncertifiedGenerations() *Config {
	certified := *c
	certified.Nodes, certified.uncertified = slices.Clone(c.Nodes), make(layout.Generations, len(c.Nodes))
	certificates := c.findGenerationCertificates()
	for i, node := range c.Nodes {
		if certificates[node.Name] == nil {
			certified.Nodes[i].Generation, certified.uncertified[i] = 0, layout.Generation(node.Generation)
		}
	}
	return &certified
}

// ListUncertifiedGenerations returns what OmitUncertifiedGenerations has omitted, by MachineID.
func (c *Config) ListUncertifiedGenerations() layout.Generations { return c.uncertified }

// GetConfiguredGeneration returns the generation of one of ListMachines, even if it is uncertified.
func (c *Config) GetConfiguredGeneration(machine Node) uint32 {
	return max(machine.Generation, uint32(c.uncertified.Get(layout.NodeID(machine.Machine))))
}

// findGenerationCertificates returns a certificate for each node whose generation is not 0 and has one.
// An unreadable file certifies nothing.
func (c *Config) findGenerationCertificates() certificateSet {
	found, roots := certificateSet{}, x509.NewCertPool()
	_ = addCertificates(roots, filepath.Join(c.Directory, authorityFile))
	exported, _ := readCertificateSet(filepath.Join(c.Directory, generationsFile))
	for _, node := range c.Nodes {
		if node.Generation == 0 {
			continue
		}
		own, _ := readLeaf(filepath.Join(getNodeDirectory(c.Directory, node), nodeCertificateFile))
		for _, leaf := range []*x509.Certificate{own, exported[node.Name]} {
			if leaf != nil && hasSubject(leaf, node) && isSignedBy(leaf, roots) {
				found[node.Name] = leaf
			}
		}
	}
	return found
}

// exportGenerationCertificates writes the generationsFile of the export for node, or removes it if it would be empty.
func (c *Config) exportGenerationCertificates(node Node, outputDirectory string) error {
	certificates, path := c.findGenerationCertificates(), filepath.Join(outputDirectory, generationsFile)
	if delete(certificates, node.Name); len(certificates) == 0 {
		return removeFileIfPresent(path)
	}
	return certificates.write(path)
}

func hasSubject(leaf *x509.Certificate, node Node) bool {
	return leaf.Subject.CommonName == node.Name && leaf.Subject.SerialNumber == formatGeneration(node.Generation)
}

// isSignedBy ignores the validity period, as peers do.
func isSignedBy(leaf *x509.Certificate, clusterRoots *x509.CertPool) bool {
	_, err := leaf.Verify(x509.VerifyOptions{Roots: clusterRoots, CurrentTime: leaf.NotBefore})
	return err == nil
}

// certificateSet maps the names of nodes to their certificates.
type certificateSet map[string]*x509.Certificate

func readCertificateSet(path string) (certificateSet, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	set := certificateSet{}
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		set[certificate.Subject.CommonName] = certificate
	}
	return set, nil
}

func (s certificateSet) write(path string) error {
	var content []byte
	for _, name := range slices.Sorted(maps.Keys(s)) {
		content = append(content, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: s[name].Raw})...)
	}
	return writeFile(path, content, publicFileMode)
}
