-- One step of a cart's repair. Each may be repeated. Package cart describes the keys.
-- The cluster may be finishing the cart too, so a step tests what it changes.
local key, call, step, cart, parts, at, list, noteMs = KEYS[1], redis.call, unpack(ARGV)
local order, open, note = key .. ':order:' .. cart, key .. ':open:' .. cart, 'verdict/cart:' .. cart .. ':' .. key

local function leaveNote()
  if tonumber(noteMs) > 0 then call('SET', note, list .. ' ' .. parts, 'NX', 'PX', noteMs) end
end

if step == 'reopen' then
  if call('SET', order, 'open ' .. parts, 'NX') then call('SET', open, '') end
  return leaveNote()
elseif step == 'refund' then
  call('DEL', open)
  call('SET', order, 'refunding ' .. parts)
  return leaveNote()
elseif step == 'close' or step == 'close-torn' then
  local state = call('GETRANGE', order, 0, 3)
  if state ~= '' and state ~= 'open' then return end
  call('DEL', open)
  call('SET', order, 'sold ' .. parts)
  leaveNote()
  return step == 'close' and 'sold' or 'pending' -- which the outbox calls torn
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
  if step == 'void' then call('DEL', note) end
end
if step == 'sold' and call('GET', mark) == 'sold' then leaveNote() end
