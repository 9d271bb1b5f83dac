-- Each line is a script, whose reply must be that of a real Redis. S shows any values as text. See redis_test.go.
return {KEYS[1], ARGV[1], ARGV[2], #KEYS, #ARGV, _G.KEYS[1], _VERSION}
return {1, 2.7, -2.7, "x", true, false, {1, {2}}, nil, 5}
return {ok = "FINE"}
return {1, {err = "BAD thing"}, {ok = "a\r\nb"}}
return {{double = 1.5}, {double = 1/0}, {map = {a = 1}}, {set = {a = true}}, {big_number = "123"}, {verbatim_string = {format = "txt", string = "hi"}}}
redis.setresp(3) return {true, false}
return
return function() end
return 2^53
return S(redis.error_reply("oops").err, redis.error_reply("MY oops").err, redis.error_reply("-MY oops").err, redis.status_reply("a").ok)
return S(redis.sha1hex(""), redis.sha1hex("abc"), redis.sha1hex(12), redis.replicate_commands(), redis.LOG_WARNING, redis.REPL_ALL)
redis.log(redis.LOG_DEBUG, "x") return 1
redis.setresp(4)
return redis.error_reply("MY oops")
error({err = "MY oops"})
error("boom")
return S(redis.call("set", KEYS[1], 10), redis.call("incrby", KEYS[1], 5), redis.call("get", KEYS[1]), redis.call("get", "none"), redis.call("del", KEYS[1]))
return S(redis.call("echo", 1e15), redis.call("echo", -7), redis.call("echo", 0.5), redis.call("echo", 1798000000000), redis.call("echo", 2^53))
redis.call("hset", "h", "a", "1") local two = redis.call("hgetall", "h") redis.setresp(3) return S(two, redis.call("hgetall", "h"), redis.call("get", "none"))
redis.call("sadd", "s", "a") redis.setresp(3) return S(redis.call("smembers", "s"), redis.call("mget", "none"))
redis.call("set", "t", "x") return S(redis.pcall("incr", "t").err, pcall(redis.call, "incr", "t"))
return S(pcall(redis.call, "get", {}) == false, type(redis.pcall().err))
x = 1
return y
function f() end
redis.call = nil
string.x = 1
rawset(_G, "x", 1)
setmetatable(_G, nil)
getmetatable("").__index.x = 1
getmetatable("").__index = {}
table.insert(math, 1)
KEYS = {}
KEYS[2] = "b" table.remove(ARGV, 1) return {KEYS, ARGV}
return io
return require
return dofile
return S(pcall(error, "x", 0))
return S(pcall(function() error("x") end))
local ok, thrown = pcall(function() error({code = 7}) end) return S(ok, thrown)
return S(pcall(error))
return S(pcall(function() assert(false, "why") end))
return S(assert(1, 2, 3))
return S(xpcall(function() error("x", 0) end, function(e) return e .. "!" end))
return S(xpcall(function() return 1, 2 end, error))
return S(pcall(function() return 1 < "2" end))
return S(pcall(function() return {} < {} end))
return S(pcall(function() return nil .. "x" end))
return S(pcall(function() return {} + 1 end))
return S(pcall(function() return #5 end))
return S(pcall(function() local t = {} t[nil] = 1 end))
return S(pcall(function() local t = {} t[0/0] = 1 end))
return S(pcall(function() return string.rep() end))
return S(pcall(function() for i = 1, {} do end end))
local n = 0 local function add() n = n + 1 end pcall(error) add() return S(n)
local f pcall(function() local n = 5 f = function() n = n + 1 return n end error() end) local a, b, c = 1, 2, 3 return S(f(), f(), a, b, c)
local a, b = 1, 2 a, b = b, a return S(a, b)
local t, i = {}, 1 i, t[i] = i + 1, 20 return S(i, t)
local function f(p) local q = 7 p = tostring(p) return p, q end return S(f(1))
local function f(...) local a, b = 1, 2 a = ... return a, b end return S(f(9, 8))
local x = 1 local x = function() return x end return S(x())
local function fib(n) if n < 2 then return n end return fib(n - 1) + fib(n - 2) end return fib(15)
local fs = {} for i = 1, 3 do do local j = i fs[i] = function() return j end if i == 2 then break end end end local a, b, c, d, e, f = 9, 9, 9, 9, 9, 9 return S(fs[1](), fs[2]())
local fs, i = {}, 0 repeat local j = i fs[#fs + 1] = function() return j end i = i + 1 until j == 2 return S(fs[1](), fs[2](), fs[3]())
local n = 0 while true do break end for _ in pairs({1}) do break end while 1 do while not 1 do end n = n + 1 if n > 2 then break end end return n
local a = false and nil local b local c, d return S(a, b, c, d)
local t = {} for i = "1", ARGV[2] do t[#t + 1] = i end for i = 1, 0, -0.5 do t[#t + 1] = i end return S(t)
local n = 0 for a, b, c, d in function(s, c) n = n + 1 if n < 3 then return n, s, c end end do end return n
local t = {n = 1} function t:add(x) self.n = self.n + x return self end function t.get() return t.n end return t:add(2):add(3).get()
local function loop(n) if n == 0 then return "done" end return loop(n - 1) end return loop(20000)
local function f(...) return select("#", ...), select(-1, ...), select(2, ...) end return S(f(1, nil, 3))
local function f() return 1, 2, 3 end return S({f()}, {f(), f()}, {(f())}, {f(), x = f()}, #{1, nil, 3}, #{nil}, #{1, 2, nil})
local function f() return 1, 2 end return S({1, 2, 3, 4, 5, 6, 7, 8, a = 1, 9, 10, 11, 12, 13, 14, 15, 16, [30] = 2, f()}, {[1] = "a", "b", [2] = "c"})
local t = {} t[5e7] = 1 t[2] = 2 t[1] = 1 t[1.5] = 0 t[-0] = 3 return S(#t, t, table.maxn(t))
local t = {1, 2, 3, a = 1, b = 2} for k in pairs(t) do t[k] = nil end return S(next(t), #t)
local t = {} for i = 1, 100 do t["k" .. i] = i end for i = 1, 90 do t["k" .. i] = nil end for i = 1, 5 do t["n" .. i] = i end return S(t)
local t = {1, 2} table.insert(t, 3) table.insert(t, 1, 0) return S(table.remove(t), table.remove(t, 1), table.remove({}), t, table.getn(t), table.concat(t, ","), unpack(t, 0, 3))
local t = {5, 2, 8, 1} table.sort(t) local u = {"b", "a", "C"} table.sort(u, function(a, b) return a:lower() > b:lower() end) return S(t, u)
local n = 0 table.foreach({a = 1, b = 2}, function(_, v) n = n + v end) return S(n, table.foreachi({4, 5}, function(i, v) if i == 2 then return v end end))
local mt = {__add = function(a, b) return "add" end, __concat = function(a, b) return "cat" end, __unm = function() return "neg" end, __mod = function() return "mod" end, __call = function(_, x) return x, 2 end, __tostring = function() return "me" end, __len = function() return 9 end} local t = setmetatable({}, mt) return S(t + 1, "a" + t, "a" .. "b" .. t, t .. 1 .. 2, -t, 1 % t, tostring(t), #t, t(7))
local mt = {__eq = function() return true end, __lt = function(a, b) return a.n < b.n end} local a, b = setmetatable({n = 1}, mt), setmetatable({n = 2}, mt) return S(a == b, a ~= b, a == {}, a < b, a > b, a <= b, a >= b, rawequal(a, b))
local log = {} local t = setmetatable({a = 1}, {__index = setmetatable({b = 2}, {__index = function(_, k) return k .. "?" end}), __newindex = log, __metatable = 5}) t.a, t.z = 3, 4 return S(t.a, t.b, t.c, rawget(t, "b"), log, getmetatable(t), (pcall(setmetatable, t, {})))
return S(0.1 + 0.2, 1e15, 1e14, 123456789012345678, 1 / 3, -1 / 0, 1e-5, 100000, 2^31, 0010, 0xff, 1e999, .5, 3., 5 % -3, -5 % 3, 5.5 % 2, 2^-1, -2^2, 10^15)
return S("010" + 0, "1e3" * 1, " 0x10 " + 1, "1" .. 2, 1.5 .. "", -"2", "10" % "3", "2" ^ "3", "10" / "4")
return S(tonumber("1e3"), tonumber(""), tonumber("0x"), tonumber("1_0"), tonumber("0b1"), tonumber(" 5\n"), tonumber("5 5"), tonumber("inf"), tonumber(nil), tonumber("+.5"), tonumber("1e"), tonumber("0x1p4"))
return S(tonumber("ff", 16), tonumber("0xff", 16), tonumber("z", 36), tonumber("12", 2), tonumber(" 11 ", 2), tonumber(11, 2))
return S(math.floor(-1.5), math.ceil("1.2"), math.max(1, 5, 3), math.min(2, -1), math.fmod(-7, 3), math.abs(-2), math.sqrt(2), math.log10(1000) == 3, math.log10(1e15) == 15, math.exp(1), math.log(10), math.pow(2, 10), math.sin(1), math.deg(1), math.ldexp(3, 2), math.huge, math.modf(-3.25))
math.randomseed(42) return S(math.random(), math.random(100), math.random(5, 10), (pcall(math.random, 0)))
return S(("é\255a"):upper(), ("ÀB"):lower(), ("abc"):reverse(), ("ab"):rep(3), ("x"):rep(-1), ("abc"):len(), string.char(65, 0), ("abc"):byte(-2, 9))
local s = "hello" return S(s:sub(2), s:sub(-3, -2), s:sub(0), s:sub(4, 2), s:sub(-99, 99), s:sub(6), string.sub(12345, 2, 3), s.x)
return string.format("%d %5d %-5d| %05d %+d %.3d %i %x %#X %o %u %c %%", 3.9, 1, 2, -3, 4, 5, "6", 255, 255, 8, 7, 65)
return string.format("%f %.2f %10.3f %-8.1f| %08.2f %e %.0E %g %g %g %.17g %G %5.0f %f", 1, 2.675, 3.14159, 1.25, -1.5, 12345.678, 0.5, 1e6, 1e-5, 100000, 0.1, 1e-10, 2.5, 1/0)
return string.format("%s %5s %-5s| %.2s %s %q %d %x", "a", "b", "c", "def", 1.5, 'a"\n\r\0\\', 2^53, -1)
return string.format("%y", 1)
return string.format("%d", "x")
return string.format("%100d", 1)
return S(("a.b"):find(".", 1, true), ("abc"):find("", 10), ("abc"):find("c", -1), ("abc"):find("x"), ("a\0b"):find("\0"), ("abab"):find("ab", 2))
return S(("key:12:x"):match("^(%w+):(%d+):()(.)$"))
return S(("THE (quick) fox"):find("%f[%a]%l+"), ("f(a(b)c)d"):match("%b()"), ("  x "):match("^%s*(.-)%s*$"), ("abab"):match("(ab)%1"), ("a]"):match("[]]"), ("a-"):match("[a-]+"))
return S(("hello world"):gsub("o", "0", 1), ("abc"):gsub("", "-"), ("abc"):gsub("%w", "%0%1%%"), ("$a $b"):gsub("%$(%w)", {a = 1}), ("aaa"):gsub("^a", "b"), ("ab"):gsub(".", function(c) return c == "a" and "X" end))
local t = {} for k, v in ("a=1, b=2"):gmatch("(%w+)=(%w+)") do t[k] = v end for w in ("a,,b"):gmatch("[^,]*") do t[#t + 1] = w end return S(t)
return S(bit.tobit(2^32 + 5), bit.band(0xff, 0x0f, 7), bit.bor(1, 2), bit.bxor(-1, 1), bit.bnot(0), bit.lshift(1, 31), bit.rshift(-1, 28), bit.arshift(-16, 2), bit.rol(0x12345678, 8), bit.ror(1, 33), bit.bswap(0x01020304), bit.tohex(255), bit.tohex(-1, -4), bit.tobit(1.5))
return struct.pack(">I2<i4bBhHlfd", 258, -2, -1, 255, -300, 65535, 2^40, 1.5, 0.1) .. struct.pack("!4bi sc3c0xi16", 1, 2, "ab", "cdef", "gh", -1)
return S(struct.unpack(">I2<i3bsdBc0", struct.pack(">I2<i3bsdBc0", 258, -2, -1, "ab", 0.1, 2, "xy")))
return S(struct.size("!bid"), struct.size("bi3x"), (pcall(struct.unpack, "i", "a")), (pcall(struct.size, "s")), (pcall(struct.pack, "y", 1)), struct.unpack("B", "abc", 3))
return cjson.encode({1, "a/\"\\\n\1\127é\255", true, {}, {a = {0.1, 1e15, 123456789012345}}, cjson.null, {[1] = 1, [3] = 3}, {[1.5] = 1}, {[0] = 1}})
return S((pcall(cjson.encode, {[100] = 1})), (pcall(cjson.encode, 1/0)), (pcall(cjson.encode, S)), (pcall(cjson.encode, {[true] = 1})), cjson.encode(nil))
local t = {} t[1] = t return cjson.encode(t)
return S(cjson.decode(' {"a": [1, -2.5e3, null, true, false, {}], "b\\n": "\\u00e9\\ud83d\\ude00\\/\\u0000"} '), cjson.decode("null") == cjson.null, cjson.decode("0x10"), cjson.decode(12))
local t = {} for i, s in ipairs({"", "[1,]", "{a:1}", "[1 2]", '"a', '"\\x"', '"\\ud83d"', "1 2", "tru", '{"a"}', ".5", "-", "[", '{"a":1,}', "01", "+1", "1."}) do t[i] = pcall(cjson.decode, s) end return S(t)
return cmsgpack.pack(0, 127, 128, 256, 65536, 2^32, -1, -32, -33, -128, -129, -32769, -2^31 - 1, 1.5, 0.1, 1/0, 2^63, "a", ("x"):rep(32), ("x"):rep(256), true, false, nil, {}, {1, 2}, {a = 1}, {[2] = 1})
return S(cmsgpack.unpack(cmsgpack.pack(200, 70000, 2^40, -5, -200, -70000, -2^40, 1.5, 0.1, "a", ("x"):rep(40), true, nil, {1, {a = 2}}, {("x"):rep(20):byte(1, -1)})))
local p = cmsgpack.pack(1, 2, 3) return S({cmsgpack.unpack_one(p)}, {cmsgpack.unpack_one(p, 2)}, {cmsgpack.unpack_limit(p, 2)}, (pcall(cmsgpack.unpack, "\221\255\255\255\255")), (pcall(cmsgpack.unpack, "\193")))
local t = {} t[1] = t return cmsgpack.pack(t)
local s = "" for i = 1, 30000 do s = s .. i .. "," end local a, b = s .. "a", s .. "b" return S(#s, a:sub(-3), b:sub(-3), s:sub(-3))
return 1 +
return "a
break
goto x
return 1e
return "\065\10\a\
