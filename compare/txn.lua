#!lua name=store
-- Picket's TXN as a Redis function, for the steps that the workload uses.
-- The first reply is kept for a day under the request ID. Redis cannot undo a
-- step, so this is all-or-nothing only because each REQUIRE comes first.

local function holds(op, operand, value)
  if op == 'GE' then return (tonumber(value) or 0) >= tonumber(operand) end
  return tostring(value) == operand -- EQ
end

local function run(args)
  local replies, i = {}, 2
  while i <= #args do
    local last = i + tonumber(args[i])
    if args[i + 1] ~= 'REQUIRE' then
      replies[#replies + 1] = redis.call(unpack(args, i + 1, last))
    elseif holds(args[i + 2], args[i + 3], redis.call(unpack(args, i + 4, last))) then
      replies[#replies + 1] = {ok = 'OK'}
    else
      return {err = 'REFUSED step ' .. (#replies + 1)}
    end
    i = last + 1
  end
  return replies
end

redis.register_function('txn', function(keys, args)
  local receipt = keys[1] .. ':request:' .. args[1]
  local first = redis.call('GET', receipt)
  if first then return cmsgpack.unpack(first) end
  local reply = run(args)
  redis.call('SET', receipt, cmsgpack.pack(reply), 'EX', 86400)
  return reply
end)
