# A recipe lost tickets on a bad argument

- **Seen.** The general-admission script with the duration `10m` failed, and took its two tickets at each repeat: a stock of 5 fell to 1 without a reservation. A count of -3 raised the stock.
- **Cause.** A script that raises an error keeps its earlier writes, as in Redis. The script changed the stock before it used its duration.
- **Fix.** Each recipe checks or uses its arguments before its first write.
- **What held.** With valid arguments, 16 buyers that sent each script up to three times, two sweepers, 38 moves, 17 leader transfers and a killed node left the queue positions, seats and stock exact (measured, one run of 15 s).
- **Test:** `TestRecipesPrintTheDocumentedOutputWhileTheirKeysMove`.
