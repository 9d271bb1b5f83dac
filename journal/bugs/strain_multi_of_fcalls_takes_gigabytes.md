# One MULTI of FCALLs took gigabytes

Scripts: `strain_multi_of_fcalls_takes_gigabytes`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `strain`.
- **How it showed.** 629 KiB of requests, with a library of 200 KB, took a node to 2,960 MB, and every chain failed over.
- **Cause.** Each call gets its library as a word. The pipeline copied all words before their size was checked.
- **Fix.** `Bind` refuses the request while the words still share the library.
- **Test.** `TestAnOversizedExecIsSentOnOnlyIfItCanChangeNothing` in `internal/command`. It needs the new signature, so only the
  script was seen to fail without the fix.
- **Cost.** None.
