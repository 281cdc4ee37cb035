# unerased-former-member

The guarantees said that a replaced node's directory counts toward a rolled-back majority until it is erased. No test or run had shown that.

**An intact directory does not.** A change of the voters commits two entries on a majority of the old voters, and the second carries the commit of the first.
So a majority of each former configuration has stored that it has a successor. A restarted replica needs a reply from every voter, and each reply
carries the newest configuration. With one disk rolled back, the replies thus lead from any old configuration to the current one.
`TestUnerasedFormerMembersFormNoGroupWithARolledBackOne` stops up to three replaced members at random moments, and returns them to one restored member. It passed 3,000 seeds,
and fails at once if a restarted replica votes without those replies. The guarantee now says so.

**Since fixed: [`rolled-back-former-member`](rolled-back-former-member.md).** A replaced directory that is itself an old copy, or was emptied and never caught up, stays a faulty disk after its replacement. With an old
copy on one current member, the two can be all voters of an old configuration, and elect a leader. Their disks and messages are the same as after a restart at the
time of the copies, in which they must serve, also without a catalog. Only a witness outside the group, asked at every start, could tell the two apart.
`TestRolledBackFormerMemberFormsNoGroupWithARolledBackOne` is the expected failure. The catalog erases such a directory at its first registration.
