-- One step of a cart's repair. Each may be repeated. client/cart.lua describes the keys.
local key, call, step, cart, parts, at = KEYS[1], redis.call, unpack(ARGV)

if step == 'reopen' then
  if call('SET', key .. ':order:' .. cart, 'open ' .. parts, 'NX') then call('SET', key .. ':open:' .. cart, '') end
  return
end

local mark, items = key .. '/cart:' .. cart, cjson.decode(parts)[tonumber(at)][2]
if step == 'check' then
  for _, item in ipairs(items) do
    if item[2] == 'seat' and redis.pcall('GET', item[1]) ~= 'sold:' .. cart then return redis.error_reply('REFUNDED since it was sold') end
  end
elseif call('GET', mark) == 'lock' then
  for _, item in ipairs(items) do
    local name, n = unpack(item)
    if n == 'seat' and step == 'sold' then
      redis.pcall('SET', name, 'sold:' .. cart, 'IFEQ', 'lock:' .. cart)
    elseif n == 'seat' then
      redis.pcall('DELIFEQ', name, 'lock:' .. cart)
    elseif step == 'void' then
      redis.pcall('REFUND', name, n)
    end
  end
  call('SET', mark, step)
  if step == 'void' then call('DEL', 'verdict/cart:' .. cart .. ':' .. key) end
end
