# An order of no tickets left the example's event sold out

- **Found by** a model that tested transactions.
- **Symptom.** After an empty order, `openStock` did nothing.
- **Cause.** An increment by 0 created the stock as 0, which `openStock` took for an open sale.
- **Fix.** `placeOrder` refuses an order of no tickets, for seats too.
- **Test.** `TestCheckout/empty_order`.
- **Cost.** None.
