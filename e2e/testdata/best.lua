-- Holds the first free run of seats in the frontmost row, and returns its keys. Sellers copied it from the guide of 1b9dac7c.
local token, wanted, ttl, rows, width = ARGV[1], tonumber(ARGV[2]), ARGV[3], tonumber(ARGV[4]), tonumber(ARGV[5])
for row = 1, rows do
  local seats, prefix = {}, KEYS[1] .. ':' .. row .. ':'
  for i = 1, width do seats[i] = prefix .. i end
  local free = 0
  for i, holder in ipairs(redis.call('MGET', unpack(seats))) do
    free = holder and 0 or free + 1
    if free == wanted then
      local run = {unpack(seats, i - wanted + 1, i)}
      for _, seat in ipairs(run) do redis.call('SET', seat, token, 'PX', ttl) end
      return run
    end
  end
end
