package localcluster

import (
	"encoding/json"
	"os"
	"slices"
	"syscall"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

// LinkFaultsVariable is the environment variable that names the file of a process's [transport.LinkFault] values.
const LinkFaultsVariable = "HOLLOWBROOK_LINK_FAULTS_FILE"

func (c *Cluster) getLinkFaultsPath(name string) string {
	return c.getLockPath(&Process{Name: name}) + ".faults"
}

// AddLinkFault imposes fault on the named process, besides its others, until RemoveLinkFault or a restart.
func (c *Cluster) AddLinkFault(name string, fault *transport.LinkFault) error {
	return c.updateLinkFaults(name, func(faults []*transport.LinkFault) []*transport.LinkFault {
		return append(faults, fault)
	})
}

// RemoveLinkFault ends a fault that [Cluster.AddLinkFault] was given.
func (c *Cluster) RemoveLinkFault(name string, fault *transport.LinkFault) error {
	return c.updateLinkFaults(name, func(faults []*transport.LinkFault) []*transport.LinkFault {
		return slices.DeleteFunc(faults, func(other *transport.LinkFault) bool { return other == fault })
	})
}

func (c *Cluster) updateLinkFaults(name string, update func([]*transport.LinkFault) []*transport.LinkFault) error {
	if _, err := c.FindProcess(name); err != nil {
		return err
	}
	c.linkFaultMutex.Lock()
	defer c.linkFaultMutex.Unlock()
	if c.linkFaults == nil {
		c.linkFaults = map[string][]*transport.LinkFault{}
	}
	faults := update(c.linkFaults[name])
	c.linkFaults[name] = faults
	encoded, err := json.Marshal(faults)
	if err != nil {
		return err
	}
	if err := replaceFile(c.getLinkFaultsPath(name), encoded); err != nil {
		return err
	}
	if len(faults) == 0 {
		return c.sendSignals(name, syscall.SIGUSR2)
	}
	return c.sendSignals(name, syscall.SIGUSR1)
}

// replaceFile is atomic, but does not sync: that would delay the fault.
func replaceFile(path string, contents []byte) error {
	if err := os.WriteFile(path+".new", contents, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
