# `picket tag list` printed keys' names raw

Scripts: `tenants_tag_list_prints_raw_names`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on users and tenants.
- **How it showed.** Escapes reached the terminal, and a line break made a line that was another tenant's key.
- **Cause.** It did not quote.
- **Fix.** It quotes a name that is not plain text, as `picket top` does.
- **Test.** `TestTagCommandsTakeAndShowAnyBytes` in `test`.
- **Cost.** A program that reads the list must unquote such names, among them those with a quotation mark or a backslash.
