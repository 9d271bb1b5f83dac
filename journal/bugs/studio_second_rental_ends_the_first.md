# A second, shorter rental ended the first

Scripts: `studio_second_rental_ends_the_first`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `studio`.
- **How it showed.** A player paid for 30 days and for one second, and had nothing two seconds later.
- **Cause.** `HSET` drops a field's deadline.
- **Fix.** The shop adds the term to what is left, in a script. The manual's short recipes refuse a second rental.
- **Test.** `TestNoOrderMakesOrLosesGoods` in `examples/shop`.
- **Cost.** None.
