package platform_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
)

// findMappingFlags returns the kernel's flags of the mapping that contains address.
func findMappingFlags(t *testing.T, address uintptr) []string {
	mappings, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	isInside := false
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x ", &start, &end); err == nil {
			isInside = start <= address && address < end
		}
		if flags, found := strings.CutPrefix(line, "VmFlags:"); found && isInside {
			return strings.Fields(flags)
		}
	}
	return nil
}

func TestLaterAllocationsHaveTheAdviceForHugePages(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	platform.UseHugePages(256 << 20)
	later := make([]byte, 128<<20)
	flags := findMappingFlags(t, uintptr(unsafe.Pointer(&later[len(later)-1])))
	require.True(t, slices.Contains(flags, "hg"), flags)
}
