-- One write of a cart's repair. Each may be repeated. client/cart.lua describes the keys.
local key, call, step, cart, operand, list, parts = KEYS[1], redis.call, unpack(ARGV)

-- The note lasts no longer than those that the cart has already, or their expiry would look like a loss.
local function leaveNote() call('SET', 'verdict/cart:' .. cart .. ':' .. key, list .. ' ' .. parts, 'NX', 'PX', ARGV[6]) end

if step == 'record' then
  local order, open = key .. ':order:' .. cart, key .. ':open:' .. cart
  if operand ~= 'open' then
    call('SET', order, operand .. ' ' .. parts)
    call('DEL', open)
  elseif call('SET', order, 'open ' .. parts, 'NX') then
    call('SET', open, '')
  end
  return leaveNote()
end

local mark = key .. '/cart:' .. cart
local state = call('GET', mark)
if state == step then return end
local taken = state == 'lock' or state == 'sold' -- the part's seats and units are the cart's

local function sellSeat(seat)
  local holder = redis.pcall('GET', seat)
  if holder == 'lock:' .. cart or not taken and (not holder or holder == cart) then return call('SET', seat, 'sold:' .. cart) end
  return taken or holder == 'sold:' .. cart
end

local function sellUnits(pool, n)
  if call('TYPE', pool).ok == 'string' then return false end
  local claimed = call('CLAIM', pool, cart)
  if claimed == tonumber(n) then return true end
  if claimed > 0 then call('REFUND', pool, claimed) end
  -- The limit of a pool that was lost is unknown. With 0, it counts its sales and makes no more.
  local closed = (call('POOL', pool) or {0})[1] == 0
  if closed then call('POOLLIMIT', pool, '9007199254740992') end
  local won = call('RESERVE', pool, cart, n, 'PX', 1000) == 1 and call('CLAIM', pool, cart)
  if closed then call('POOLLIMIT', pool, 0) end
  return won
end

for _, item in ipairs(cjson.decode(parts)[tonumber(operand)][2]) do
  local name, n = unpack(item)
  if step == 'sold' then
    local sold = n == 'seat' and sellSeat(name) or n ~= 'seat' and (taken or sellUnits(name, n))
    if not sold then return redis.error_reply('TAKEN by another buyer') end -- which undoes this write
  elseif n == 'seat' then
    redis.pcall('DELIFEQ', name, taken and state .. ':' .. cart or cart)
  elseif taken then
    redis.pcall('REFUND', name, n)
  else
    redis.pcall('UNRESERVE', name, cart)
  end
end
call('SET', mark, step)
leaveNote()
