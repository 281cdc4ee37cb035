package durable

import "syscall"

// ext4 and XFS return EBADMSG for a wrong checksum of their metadata, and EUCLEAN for an invalid structure. The block
// layer returns ENODATA for a medium error, and EILSEQ for a failed integrity check.
var damageErrors = []syscall.Errno{syscall.EIO, syscall.EBADMSG, syscall.EUCLEAN, syscall.ENODATA, syscall.EILSEQ}
