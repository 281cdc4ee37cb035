package security

import (
	"crypto/sha256"
	"crypto/x509"
	"sync"
	"time"
)

// maxCachedChainCount exceeds the certificates of a large cluster in which each node has its own.
const maxCachedChainCount = 4096

// validity is the time in which all certificates of a chain are valid, both ends included.
type validity struct{ notBefore, notAfter time.Time }

func getValidity(chain []*x509.Certificate) validity {
	common := validity{chain[0].NotBefore, chain[0].NotAfter}
	for _, certificate := range chain[1:] {
		if certificate.NotBefore.After(common.notBefore) {
			common.notBefore = certificate.NotBefore
		}
		if certificate.NotAfter.Before(common.notAfter) {
			common.notAfter = certificate.NotAfter
		}
	}
	return common
}

// chainDigest identifies the certificates that a peer has presented.
type chainDigest [sha256.Size]byte

// chainCache has the presented certificates that lead to a trusted authority. Checking their signatures again would be
// a quarter of each handshake. TLS still makes each peer prove that it has the key. It is safe for concurrent use.
type chainCache struct {
	mutex  sync.Mutex
	chains map[chainDigest]validity
}

func (c *chainCache) isValid(digest chainDigest, now time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached, isCached := c.chains[digest]
	return isCached && !now.Before(cached.notBefore) && !now.After(cached.notAfter)
}

func (c *chainCache) addChain(digest chainDigest, chain []*x509.Certificate) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.chains == nil || len(c.chains) >= maxCachedChainCount {
		c.chains = map[chainDigest]validity{}
	}
	c.chains[digest] = getValidity(chain)
}

// verifyPeer returns the error of verifyChain.
func (b *bundle) verifyPeer(presented []*x509.Certificate) error {
	hash := sha256.New()
	for _, certificate := range presented {
		hash.Write(certificate.Raw) // The encoding includes its size.
	}
	digest := chainDigest(hash.Sum(nil))
	if b.verified.isValid(digest, time.Now()) {
		return nil
	}
	chain, err := b.verifyChain(presented)
	if err == nil {
		b.verified.addChain(digest, chain)
	}
	return err
}
